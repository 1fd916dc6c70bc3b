#include "api/connection_table.hpp"

#include <algorithm>
#include <utility>

namespace tieline::api {

ConnectionTable::ConnectionTable(std::size_t descriptors)
    : descriptors_(std::min(descriptors, most_client_descriptors)) {}

Quota ConnectionTable::quota(CallKind kind) const {
  const Quota& whole = quotas.at(raw(kind));
  return {share_of(whole.most_calls), whole.name};
}

void ConnectionTable::add(Key key, Task close) {
  if (entries_.size() >= share_of(most_connections)) {
    const auto idlest = std::ranges::min_element(
        entries_, {}, [](const auto& each) { return each.second.call ? Instant::max() : each.second.idle_since; });
    idlest->second.close();
    remove(idlest->first);
  }
  entries_.emplace(key, Entry{.close = std::move(close)});
}

void ConnectionTable::remove(Key key) {
  end_call(key);
  entries_.erase(key);
}

void ConnectionTable::close_all() {
  for (const auto& [key, entry] : entries_) {
    entry.close();
  }
}

bool ConnectionTable::begin_call(Key key, CallKind kind) {
  const auto found = entries_.find(key);
  if (found == entries_.end() || calls_.at(raw(kind)) == quota(kind).most_calls) {
    return false;
  }
  ++calls_.at(raw(kind));
  found->second.call = kind;
  return true;
}

void ConnectionTable::end_call(Key key) {
  if (const auto found = entries_.find(key); found != entries_.end()) {
    if (const std::optional<CallKind> kind = std::exchange(found->second.call, std::nullopt)) {
      --calls_.at(raw(*kind));
    }
    found->second.idle_since = std::chrono::steady_clock::now();
  }
}

}  // namespace tieline::api
