#pragma once

#include <map>
#include <span>

#include "store/catalog.hpp"
#include "store/finder.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// The published solutions that this center cannot serve whole, since their record or a blob was lost at every replica.
/// Operators and readers are told of them. One leaves the list when a disk, a backup or an archive brings it back.
class LostSolutions {
 public:
  LostSolutions(const Context& context, Catalog& catalog, BlobIndex& blob_index, Disk& disk, Finder& finder)
      : context_(context), catalog_(catalog), blob_index_(blob_index), disk_(disk), finder_(finder) {}

  /// Lists those of them that are lost, and no others.
  void review(std::span<const Witness::Solution> solutions, const Task& done);
  /// A sibling may tell of a lost blob at any time.
  void changed(const Record& record);
  [[nodiscard]] bool contains(SnapshotId snapshot) const { return seals_.contains(snapshot); }
  [[nodiscard]] Loss summary() const;

 private:
  [[nodiscard]] bool lacks_a_lost_blob(const Record& record) const;
  void list(const Witness::Solution& solution, bool is_lost);
  void review_again_from(SnapshotId first);

  const Context& context_;
  Catalog& catalog_;
  BlobIndex& blob_index_;
  Disk& disk_;
  Finder& finder_;
  std::map<SnapshotId, Digest> seals_;
  bool reviewing_ = false;
};

}  // namespace tieline::store
