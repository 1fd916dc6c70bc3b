#include "store/expiry.hpp"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

namespace tieline::store {
namespace {

/// Bounds how long one call holds the protocol thread.
constexpr std::size_t most_steps = 128;

struct Limit {
  Table queue;
  Record::Expiry expiry;
  std::optional<Duration> age;
  std::optional<std::uint64_t> bytes;
  std::optional<std::uint64_t> (*bytes_of)(const Record&);
};

/// The records that would change, by name.
using Changes = std::map<std::string, Record>;

/// Goes on from `changes` as if they had been made. Gives what is left of `bytes`.
std::uint64_t apply(const Limit& limit, std::uint64_t bytes, const Rows& rows, const Catalog& catalog,
                    Changes& changes) {
  if (!limit.age && !limit.bytes) {
    return bytes;
  }
  for (const auto& [key, value] : rows.scan(limit.queue, "", most_steps)) {
    const std::string name = name_of(SnapshotId{from_sortable(key)});
    Record record = changes.contains(name) ? changes.at(name) : catalog.get(name);
    const std::chrono::milliseconds age(catalog.service_clock_ms() - record.decided_at_ms());
    if (from_sortable(key) >= catalog.head().latest_published() ||
        (age <= limit.age.value_or(age) && bytes <= limit.bytes.value_or(bytes))) {
      break;
    }
    bytes -= limit.bytes_of(record).value_or(0);
    record.set_expired(limit.expiry);
    changes[name] = std::move(record);
  }
  return bytes;
}

Record expiry_of(const std::string& name, Record::Expiry expiry) {
  Record facts;
  facts.set_name(name);
  facts.set_expired(expiry);
  return facts;
}

}  // namespace

void Expiry::step() {
  // Siblings take an expiry on this replica's word. With a seat, a copy of the center that runs apart has another
  // history by then, and they will not listen.
  if (asking_ || !context_.witness.enrolled() || rows_.overflowing() || past_limits().records().empty()) {
    return;
  }
  asking_ = true;
  Calls::Call call;
  call.request.set_past_limits(true);
  call.enough = [this](const Replies& replies) { return !agreed(replies).empty(); };
  call.done = [this](const Replies& replies) {
    asking_ = false;
    const std::vector<Record> expired = agreed(replies);
    if (expired.empty()) {
      context_.count("expiry_not_agreed");
    }
    for (const Record& facts : expired) {
      catalog_.learn(facts);
      context_.count(facts.expired() == Record::DETAILS ? "details_expired" : "solution_expired");
    }
  };
  calls_.start_all(std::move(call));
}

Reply Expiry::past_limits() const {
  const center::StoreHead& head = catalog_.head();
  Changes changes;
  const std::uint64_t details_left =
      apply({Table::detail, Record::DETAILS, retention_.detail_age, retention_.detail_bytes, detail_bytes},
            head.detail_bytes(), rows_, catalog_, changes);
  // While more details are due to go than one step takes, it is not known whether the solutions will fit.
  const auto room = changes.size() < most_steps ? retention_.solution_bytes : std::nullopt;
  apply({Table::solution, Record::EVERYTHING, retention_.solution_age, room, solution_bytes},
        head.solution_bytes() - (head.detail_bytes() - details_left), rows_, catalog_, changes);
  Reply reply;
  for (const auto& [name, record] : changes) {
    *reply.add_records() = expiry_of(name, record.expired());
  }
  return reply;
}

/// A replica that would erase a whole snapshot also agrees to erase its details.
std::vector<Record> Expiry::agreed(const Replies& replies) const {
  std::map<std::string, std::vector<Record::Expiry>> opinions;
  for (const auto& [replica, reply] : replies) {
    for (const Record& record : reply.records()) {
      opinions[record.name()].push_back(record.expired());
    }
  }
  std::vector<Record> found;
  for (auto& [name, levels] : opinions) {
    if (const std::size_t majority = context_.center.majority(); levels.size() >= majority) {
      std::ranges::sort(levels, std::greater());
      found.push_back(expiry_of(name, levels[majority - 1]));
    }
  }
  return found;
}

}  // namespace tieline::store
