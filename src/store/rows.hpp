#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/ports.hpp"

namespace tieline::store {

/// A disk that takes longer is taken to hang.
constexpr Duration longest_write = std::chrono::seconds(15);

/// Eight bytes that sort as the number does.
std::string sortable(std::uint64_t number);
std::uint64_t from_sortable(std::string_view bytes);

template <typename Message>
Message parse_row(const std::string& value) {
  Message message;
  check(message.ParseFromString(value), "a row of the store parses");
  return message;
}

/// The store's rows, each in a table. A change is visible at once and reaches the disk soon. The disk always holds
/// the state at some earlier moment, so rows that change in one step stay consistent through a crash.
///
/// The exception is a change that is put only `if_room`. On a full disk it waits in memory while the others go on.
class Rows {
 public:
  /// The letters are part of the storage format.
  enum class Table : char {
    head = 'h',
    position = 'p',
    record = 'r',
    log = 'l',
    boot = 'b',
    cursor = 'c',
    undecided = 'u',
    detail = 'd',
    solution = 's',
    blob = 'o',
    want = 'w',
    trash = 't',
    hosts = 'm',
    note = 'n',
    /// Only in a backup, and until the first start after its restoring: what records gained while it was made.
    late = 'a',
  };

  enum class Sync : std::uint8_t { always, if_room };

  Rows(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  [[nodiscard]] std::optional<std::string> get(Table table, std::string_view key) const;
  /// An absent row reads as an empty message.
  template <typename Message>
  [[nodiscard]] Message read(Table table, std::string_view key) const {
    return parse_row<Message>(get(table, key).value_or(""));
  }
  /// Up to `limit` rows with keys above `after`, and below `before` if that is given.
  [[nodiscard]] std::vector<Disk::Row> scan(Table table, std::string_view after, std::size_t limit,
                                            std::string_view before = {}) const;
  void put(Table table, std::string_view key, std::optional<std::string> value = "", Sync sync = Sync::always);
  void erase(Table table, std::string_view key, Sync sync = Sync::always) { put(table, key, std::nullopt, sync); }

  /// Syncs every change so far, but for those that wait for room. With none, `done` is called at once.
  void flush(Disk::Synced done);
  /// The same, but it fails if some wait for room.
  void flush_all(Disk::Synced done);
  /// For so many bytes more that are put `if_room`.
  [[nodiscard]] bool has_room(std::size_t bytes) const { return disk_.has_room(optional_bytes_ + bytes); }
  /// For a change that must not reach the disk before any of those so far.
  [[nodiscard]] Sync after_all_others() const { return optional_bytes_ > 0 ? Sync::if_room : Sync::always; }
  [[nodiscard]] bool synced(Table table, std::string_view key) const;
  /// The disk refused the last commit.
  [[nodiscard]] bool refused() const { return refused_; }
  [[nodiscard]] bool fail_despite_room() const { return fail_despite_room_; }
  [[nodiscard]] bool hangs() const { return committing_ && runtime_.now() - commit_began_at_ > longest_write; }
  /// So much waits for a full disk, or so long for one that hangs, that nothing more should be added.
  [[nodiscard]] bool overflowing() const;

 private:
  struct Change {
    std::optional<std::string> value;
    std::uint64_t serial = 0;
    std::size_t optional_bytes = 0;  ///< Its size, if it was put `if_room`.
  };

  void flush_later();
  void commit();
  void committed(bool synced, bool leaves_some);

  Runtime& runtime_;
  Disk& disk_;
  std::map<std::string, Change> unsynced_;
  /// As on the disk. Every tick of a snapshot asks for its record.
  mutable std::map<std::string, std::optional<std::string>> lately_read_;
  std::uint64_t serial_ = 0;
  std::optional<std::uint64_t> committing_;  ///< The last serial of the commit under way.
  Instant commit_began_at_;
  std::vector<Disk::Synced> waiting_;
  std::vector<Disk::Synced> waiting_for_next_;
  std::size_t optional_bytes_ = 0;
  bool left_some_ = false;  ///< The last commit had no room for them.
  bool timer_set_ = false;
  bool refused_ = false;
  bool fail_despite_room_ = false;
  std::size_t committing_bytes_ = 0;
};

using Table = Rows::Table;

/// A row's key on the disk.
std::string full_key(Table table, std::string_view key);
bool is_stores_key(std::string_view key);

}  // namespace tieline::store
