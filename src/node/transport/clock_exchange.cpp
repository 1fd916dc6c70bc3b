#include "node/transport/clock_exchange.hpp"

#include <algorithm>

#include "node/transport/relay.hpp"

namespace tieline::node {

using std::chrono::microseconds;

wire::Notice ClockExchange::question(const Local& local) const {
  wire::Notice notice;
  notice.set_clock_question_us((local.monotonic - began_at_) / microseconds(1));
  return notice;
}

wire::Notice ClockExchange::question_for_a_hub(const Holds& reached, bool wants_all, const Local& local) const {
  wire::Notice notice = question(local);
  for (const ReplicaId peer : strangers_) {
    if (!connected_(peer) && reached(peer) && (wants_all || !clock_.ahead(peer, local))) {
      notice.add_clocks_wanted(wire_name(peer));
    }
  }
  return notice;
}

wire::Notice ClockExchange::answer(const wire::Notice& question, const Local& local) const {
  wire::Notice notice;
  notice.set_clock_answer_us(question.clock_question_us());
  notice.set_unix_us(local.wall.time_since_epoch() / microseconds(1));
  for (const std::uint64_t name : question.clocks_wanted()) {
    if (const auto ahead = clock_.ahead(replica_named(name), local)) {
      wire::ClockLead& lead = (*notice.mutable_others_clocks())[name];
      lead.set_least_us(std::chrono::floor<microseconds>(ahead->low).count());
      lead.set_most_us(std::chrono::ceil<microseconds>(ahead->high).count());
    }
  }
  return notice;
}

void ClockExchange::read(ReplicaId from, const wire::Notice& answer, const Local& local) {
  const WallTime reading(microseconds(answer.unix_us()));
  const Instant asked = began_at_ + microseconds(answer.clock_answer_us());
  clock_.note(from, reading, asked, local.monotonic);
  for (const auto& [name, lead] : answer.others_clocks()) {
    if (const ReplicaId other = replica_named(name);
        std::ranges::binary_search(strangers_, other) && !connected_(other)) {
      clock_.note(other, reading, asked, local.monotonic,
                  {microseconds(lead.least_us()), microseconds(lead.most_us())});
    }
  }
}

}  // namespace tieline::node
