#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "store/catalog.hpp"
#include "store/finder.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Has the center look after files that this replica has, and whose record is in no data folder and no archive.
///
/// A solution's record is made anew from the ledger and the seal. A model's is not, since its rank is unknown and a
/// guess might put the wrong one in force. Its file is spared at every replica.
class Salvage {
 public:
  struct Events {
    decltype(ReplicatedStore::Events::roster_of) roster_of;
    std::function<void(const Digest&, ReplicatedStore::Done)> spare_everywhere;
  };

  Salvage(const Context& context, Catalog& catalog, BlobIndex& blob_index, Finder& finder, Events events)
      : context_(context), catalog_(catalog), blob_index_(blob_index), finder_(finder), events_(std::move(events)) {}

  /// Either may be called again and again.
  void add(const Witness::Solution& solution);
  void add_model(const Digest& model);
  /// The siblings have yet to be told of some. A solution that could not be read does not count.
  [[nodiscard]] bool is_pending() const { return queued_.size() > retries_ || !untold_models_.empty(); }

 private:
  void take_next();
  void describe(const Blob& seal);
  void add_sizes(const center::StoredAttempt& attempt);
  void record(const center::StoredAttempt& attempt);
  void finish();
  void tell_of(const Digest& model);

  const Context& context_;
  Catalog& catalog_;
  BlobIndex& blob_index_;
  Finder& finder_;
  Events events_;
  std::deque<Witness::Solution> queue_;  ///< The first is being read.
  std::set<SnapshotId> queued_;
  std::set<SnapshotId> unreadable_;
  std::size_t retries_ = 0;  ///< How many are in both.
  std::set<Digest> models_;
  std::set<Digest> untold_models_;
};

}  // namespace tieline::store
