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
  };

  struct Found {
    std::vector<std::string> entries;  ///< Newest first.
    bool is_complete = false;          ///< Otherwise too few siblings have answered, and they may have more.
  };

  /// Where a call stands in the log.
  struct Place {
    WallTime time;
    std::string key;
  };

  /// An entry replaces one of an earlier stage in its place.
  enum class Stage : std::uint8_t { begun = 1, ended };

  AuditLog(Runtime& runtime, store::ReplicatedStore& store) : runtime_(runtime), store_(store) {}

  [[nodiscard]] Place next_place();
  void record(const Place& place, Stage stage, std::string entry, store::ReplicatedStore::Done done);
  void find(const Query& query, std::function<void(Found)> done);

 private:
  void search(const Query& query, const std::string& after, Found found, std::function<void(Found)> done);

  Runtime& runtime_;
  store::ReplicatedStore& store_;
};

}  // namespace tieline::node
