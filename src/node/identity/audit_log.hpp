#pragma once

#include <functional>
#include <string>
#include <vector>

#include "store/replicated_store.hpp"

namespace tieline::node {

std::string audit_time(WallTime time);

/// Who did what at this center. Each entry is a line of JSON, and a note in the store, so it is as safe as a
/// submission. It belongs to the protocol thread.
class AuditLog {
 public:
  struct Query {
    WallTime from;  ///< It is included.
    WallTime before;
    std::string name;  ///< Empty for any, like the next.
    std::string subject;
    std::size_t limit = 0;
    std::string after;  ///< The `next` of an earlier search, in place of both times.
    /// Once this says no, the search ends with the first step that it has taken.
    std::function<bool()> goes_on;
  };

  struct Found {
    std::vector<std::string> entries;  ///< Newest first.
    std::string next;                  ///< Unless it is empty, the search has ended early, and can go on from here.
  };

  /// Where a call stands in the log.
  struct Place {
    WallTime time;
    std::string key;
  };

  /// An entry replaces one of an earlier stage in its place.
  enum class Stage : std::uint8_t { begun = 1, ended };

  struct Entry {
    Place place;
    Stage stage{};
    std::string text;
  };

  AuditLog(Runtime& runtime, store::ReplicatedStore& store) : runtime_(runtime), store_(store) {}

  [[nodiscard]] Place next_place();
  /// These three are as the store's write_note, keep_note and sync_note.
  void record(const Entry& entry, store::ReplicatedStore::Done done);
  void keep(const Entry& entry);
  void sync(const Place& place, Disk::Synced done) { store_.sync_note(place.key, std::move(done)); }

  /// Says whether this replica has all that was confirmed before.
  void catch_up(std::function<void(bool)> done);
  /// Throws InputError for an `after` that no search has given.
  static void check(const Query& query);
  void find(const Query& query, std::function<void(Found)> done);

 private:
  void search(const Query& query, const std::string& after, const std::string& end, Found found,
              std::function<void(Found)> done);

  Runtime& runtime_;
  store::ReplicatedStore& store_;
};

}  // namespace tieline::node
