#include "store/rows.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Most changes that nobody waits for ride along with a commit that somebody does.
constexpr Duration flush_delay = 1s;
constexpr std::string_view key_prefix = "vault/";
constexpr std::size_t most_lately_read = 32;
constexpr std::size_t longest_lately_read = 4096;
constexpr std::size_t most_refused_rows = 10'000;
constexpr std::size_t most_optional_bytes = std::size_t{128} << 20;

}  // namespace

std::string full_key(Table table, std::string_view key) {
  return (std::string(key_prefix) + static_cast<char>(table) + '/').append(key);
}

bool is_stores_key(std::string_view key) {
  return key.starts_with(key_prefix);
}

std::string sortable(std::uint64_t number) {
  std::string bytes(sizeof number, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), number);
  return bytes;
}

std::uint64_t from_sortable(std::string_view bytes) {
  check(bytes.size() == sizeof(std::uint64_t), "a stored number has eight bytes");
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

std::optional<std::string> Rows::get(Table table, std::string_view key) const {
  const std::string full = full_key(table, key);
  if (const auto change = unsynced_.find(full); change != unsynced_.end()) {
    return change->second.value;
  }
  if (const auto known = lately_read_.find(full); known != lately_read_.end()) {
    return known->second;
  }
  std::optional<std::string> value = disk_.get(full);
  if (lately_read_.size() == most_lately_read) {
    lately_read_.clear();
  }
  if (!value || value->size() <= longest_lately_read) {
    lately_read_.emplace(full, value);
  }
  return value;
}

std::vector<Disk::Row> Rows::scan(Table table, std::string_view after, std::size_t limit,
                                  std::string_view before) const {
  const std::string first = full_key(table, after) + '\0';
  std::string end = full_key(table, before);
  if (before.empty()) {
    ++end.back();
  }
  end = std::max(end, first);
  const auto changes_begin = unsynced_.lower_bound(first);
  const auto changes_end = unsynced_.lower_bound(end);
  // Each change may hide one row of the disk.
  auto stored = disk_.scan(first, end, limit + std::distance(changes_begin, changes_end));
  std::map<std::string, std::optional<std::string>> merged(std::move_iterator(stored.begin()),
                                                           std::move_iterator(stored.end()));
  for (auto change = changes_begin; change != changes_end; ++change) {
    merged[change->first] = change->second.value;
  }
  std::vector<Disk::Row> rows;
  for (auto& [key, value] : merged) {
    if (value && rows.size() < limit) {
      rows.emplace_back(key.substr(full_key(table, "").size()), std::move(*value));
    }
  }
  return rows;
}

void Rows::put(Table table, std::string_view key, std::optional<std::string> value, Sync sync) {
  const std::string full = full_key(table, key);
  const std::size_t bytes = sync == Sync::if_room ? full.size() + (value ? value->size() : 0) : 0;
  lately_read_.erase(full);
  Change& change = unsynced_[full];
  optional_bytes_ = optional_bytes_ - change.optional_bytes + bytes;
  change = {std::move(value), ++serial_, bytes};
  flush_later();
}

void Rows::flush(Disk::Synced done) {
  if (unsynced_.empty()) {
    done(true);
  } else if (!committing_) {
    waiting_.push_back(std::move(done));
    commit();
  } else {
    waiting_for_next_.push_back(std::move(done));
  }
}

void Rows::flush_all(Disk::Synced done) {
  flush([this, done = std::move(done)](bool synced) { done(synced && (!left_some_ || optional_bytes_ == 0)); });
}

bool Rows::synced(Table table, std::string_view key) const {
  return !unsynced_.contains(full_key(table, key));
}

bool Rows::overflowing() const {
  return (refused_ && unsynced_.size() > most_refused_rows) || (left_some_ && optional_bytes_ > most_optional_bytes) ||
         hangs();
}

void Rows::flush_later() {
  if (!std::exchange(timer_set_, true)) {
    runtime_.after(flush_delay, [this] {
      timer_set_ = false;
      flush([](bool) {});
    });
  }
}

void Rows::commit() {
  std::vector<Disk::Write> writes;
  writes.reserve(unsynced_.size());
  committing_bytes_ = 0;
  const bool leaves_some = optional_bytes_ > 0 && !has_room(0);
  for (const auto& [key, change] : unsynced_) {
    if (!leaves_some || change.optional_bytes == 0) {
      writes.push_back({key, change.value});
      committing_bytes_ += key.size() + (change.value ? change.value->size() : 0);
    }
  }
  committing_ = serial_;
  commit_began_at_ = runtime_.now();
  disk_.commit(std::move(writes), [this, leaves_some](bool synced) { committed(synced, leaves_some); });
}

void Rows::committed(bool synced, bool leaves_some) {
  refused_ = !synced;
  fail_despite_room_ = refused_ && !disk_.seems_full(committing_bytes_);
  left_some_ = leaves_some;
  if (synced) {
    std::erase_if(unsynced_, [&](const auto& row) {
      const Change& change = row.second;
      const bool is_synced = change.serial <= *committing_ && (!leaves_some || change.optional_bytes == 0);
      optional_bytes_ -= is_synced ? change.optional_bytes : 0;
      return is_synced;
    });
  }
  if (!synced || leaves_some) {
    flush_later();
  }
  committing_.reset();
  auto finished = std::exchange(waiting_, std::exchange(waiting_for_next_, {}));
  if (unsynced_.empty()) {
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(finished));
  } else if (!waiting_.empty()) {
    commit();
  }
  for (const Disk::Synced& done : finished) {
    done(synced);
  }
}

}  // namespace tieline::store
