#include "api/connection_table.hpp"

#include <algorithm>
#include <ranges>
#include <set>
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

bool ConnectionTable::begin_call(Key key, CallKind kind, std::string caller) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) {
    return false;
  }
  found->second.call = kind;
  found->second.caller = std::move(caller);
  if (++calls_.at(raw(kind)) > quota(kind).most_calls &&
      (kind != CallKind::write || !make_way_for(found->second, [](const Entry&) { return 1; }))) {
    end_call(key);
    return false;
  }
  return true;
}

bool ConnectionTable::hold(Key key, std::size_t bytes, Text shared) {
  // All calls together hold little in pieces this small, and most have no more.
  constexpr std::size_t step = 128 << 10;
  const auto found = entries_.find(key);
  if (found == entries_.end() || !found->second.call) {
    return true;
  }
  Entry& own = found->second;
  bytes -= bytes % step;
  own.shared = shared && shared->size() >= step ? std::move(shared) : nullptr;
  if (std::exchange(own.bytes, bytes) >= bytes && !own.shared) {
    return true;
  }
  const Cost size = [](const Entry& each) { return each.bytes + (each.shared ? each.shared->size() : 0); };
  while (held_bytes(*own.call) > std::max(most_held_bytes, size(own))) {
    if (!make_way_for(own, size)) {
      own.bytes = 0;
      own.shared = nullptr;
      return false;
    }
  }
  return true;
}

std::size_t ConnectionTable::held_bytes(CallKind kind) const {
  std::size_t bytes = 0;
  std::set<const std::string*> counted;
  for (const auto& [key, entry] : entries_) {
    if (entry.call == kind) {
      bytes += entry.bytes + (entry.shared && counted.insert(entry.shared.get()).second ? entry.shared->size() : 0);
    }
  }
  return bytes;
}

bool ConnectionTable::make_way_for(const Entry& own, const Cost& cost) {
  struct Holding {
    std::size_t total = 0;
    std::pair<std::size_t, Key> dearest;
  };
  std::map<std::string_view, Holding> holdings;
  for (const auto& [key, entry] : entries_) {
    if (entry.call == own.call) {
      Holding& holding = holdings[entry.caller];
      holding.total += cost(entry);
      holding.dearest = cost(entry) > holding.dearest.first ? std::pair(cost(entry), key) : holding.dearest;
    }
  }
  const Holding most = std::ranges::max(holdings | std::views::values, {}, &Holding::total);
  if (most.total <= holdings.at(own.caller).total) {
    return false;
  }
  entries_.at(most.dearest.second).close();
  remove(most.dearest.second);
  return true;
}

void ConnectionTable::end_call(Key key) {
  if (const auto found = entries_.find(key); found != entries_.end()) {
    if (const std::optional<CallKind> kind = std::exchange(found->second.call, std::nullopt)) {
      --calls_.at(raw(*kind));
    }
    found->second.bytes = 0;
    found->second.shared = nullptr;
    found->second.idle_since = std::chrono::steady_clock::now();
  }
}

}  // namespace tieline::api
