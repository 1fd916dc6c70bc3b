#pragma once

#include <vector>

#include "store/blob_index.hpp"

namespace tieline::store {

/// Finds the blobs that no record refers to, and has them erased. A crash can keep a blob and lose its record, or lose
/// an erasure. A lost database or a restored backup leaves such blobs too. So one pass after each start finds them all.
///
/// Where records have been lost, their blobs may be all that is left of a solution. So it erases nothing while a
/// database lies set aside, or the ledger names something that has no record here.
class GarbageCollector {
 public:
  GarbageCollector(const Context& context, const Rows& rows, BlobIndex& blob_index, Disk& disk)
      : context_(context), rows_(rows), blob_index_(blob_index), disk_(disk) {}

  /// Not before the replica has caught up: until then a record that names a blob may be yet to come.
  void start();

 private:
  /// Goes on with the pass only if all that the ledger names after `slot` has its record.
  void compare_with_ledger(std::uint64_t slot);
  [[nodiscard]] bool has_record(const Witness::Solution& solution) const;
  void list_next_group();
  void step();

  const Context& context_;
  const Rows& rows_;
  BlobIndex& blob_index_;
  Disk& disk_;
  int next_group_ = 0;
  bool compared_ = false;
  std::vector<Digest> unchecked_;
};

}  // namespace tieline::store
