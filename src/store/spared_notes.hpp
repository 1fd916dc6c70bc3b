#pragma once

#include <functional>
#include <set>
#include <string>

#include "store/catalog.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Notes that name the files which have expired in an archive, and are kept all the same. By them the siblings tell a
/// replica's next disk what to copy.
class SparedNotes {
 public:
  struct Events {
    std::function<void(const std::string& key, center::Note, ReplicatedStore::Done)> write;
    Task lacks;  ///< A file that all must keep is not on this disk.
  };

  SparedNotes(const Context& context, Rows& rows, Catalog& catalog, BlobIndex& blob_index, Events events)
      : context_(context), rows_(rows), catalog_(catalog), blob_index_(blob_index), events_(std::move(events)) {}

  /// A lone replica's are everybody's, since the replicas that join it have had no chance to archive them.
  void note_own(const std::string& digests);
  void note_for_all(const std::string& digests, ReplicatedStore::Done done);
  void changed(const Record& record);
  /// Release 0.7.0 stored these notes without acting on them. This reads them once for each disk, before it catches up.
  void read_stored(const Task& done);

 private:
  [[nodiscard]] std::string own_prefix() const;
  [[nodiscard]] bool concerns_this_replica(const Record& record) const;
  void note(const std::string& prefix, const std::string& digests, ReplicatedStore::Done done);
  /// Where the log has the first note with a file that is not spared here, or 0.
  [[nodiscard]] std::uint64_t first_unheeded() const;
  void replay(std::uint64_t after, const Task& done);

  const Context& context_;
  Rows& rows_;
  Catalog& catalog_;
  BlobIndex& blob_index_;
  Events events_;
  std::set<Digest> replayed_;  ///< Noted, and not erased with its solution since.
};

}  // namespace tieline::store
