#include "node/transport/framing.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tieline::node {
namespace {

// Counted for each entry, so that the limits also bound a queue of tiny envelopes.
constexpr std::size_t entry_bytes = 128;

}  // namespace

void Outbox::Queue::pop() {
  bytes -= front().size() + entry_bytes;
  entries.pop_front();
}

bool Outbox::push(Envelope envelope, Instant now, bool patient) {
  const bool is_long = patient || envelope->size() > piece_bytes;
  Queue& queue = is_long ? long_ : short_;
  // On a slow link a sender may repeat itself before its first copy has left. Queuing both would slow the link more.
  if (is_long && std::ranges::any_of(queue.entries, [&](const auto& entry) { return *entry.envelope == *envelope; })) {
    return true;
  }
  if (envelope->size() > longest_envelope_bytes || queue.bytes >= (is_long ? long_limit_bytes : short_limit_bytes)) {
    return false;
  }
  queue.bytes += envelope->size() + entry_bytes;
  queue.entries.push_back({std::move(envelope), now});
  return true;
}

std::size_t Outbox::drop_older(Instant limit) {
  std::size_t dropped = 0;
  for (Queue* queue : {&short_, &long_}) {
    for (; !queue->entries.empty() && queue->entries.front().queued < limit; ++dropped) {
      queue->pop();
      sent_of_long_ = queue == &long_ ? 0 : sent_of_long_;
    }
  }
  return dropped;
}

wire::Frame Outbox::next_frame() {
  wire::Frame frame;
  for (std::size_t bytes = 0; bytes < piece_bytes && !short_.entries.empty(); short_.pop()) {
    frame.add_envelopes(short_.front());
    bytes += short_.front().size() + entry_bytes;
  }
  if (!long_.entries.empty()) {
    frame.set_piece(long_.front().substr(sent_of_long_, piece_bytes));
    sent_of_long_ += frame.piece().size();
    if (sent_of_long_ == long_.front().size()) {
      frame.set_last_piece(true);
      long_.pop();
      sent_of_long_ = 0;
    }
  }
  return frame;
}

std::optional<std::vector<std::string>> Inbox::take(wire::Frame frame) {
  if (pieces_.size() + frame.piece().size() > longest_envelope_bytes) {
    return std::nullopt;
  }
  std::vector<std::string> whole;
  std::ranges::move(*frame.mutable_envelopes(), std::back_inserter(whole));
  pieces_ += frame.piece();
  if (frame.last_piece()) {
    whole.push_back(std::exchange(pieces_, {}));
  }
  return whole;
}

}  // namespace tieline::node
