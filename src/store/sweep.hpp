#pragma once

#include <vector>

#include "store/shelf.hpp"

namespace tieline::store {

/// Finds the blobs that no record refers to, and has them erased. A crash can keep a blob and lose its record, or lose
/// an erasure. A lost database or a restored backup leaves such blobs too. So one pass after each start finds them all.
class Sweep {
 public:
  Sweep(const Context& context, const Rows& rows, Shelf& shelf, Disk& disk)
      : context_(context), rows_(rows), shelf_(shelf), disk_(disk) {}

  /// Not before the replica has caught up: until then a record that names a blob may be yet to come.
  void start();

 private:
  void list_next_group();
  void step();

  const Context& context_;
  const Rows& rows_;
  Shelf& shelf_;
  Disk& disk_;
  int next_group_ = 0;
  std::vector<Digest> unchecked_;
};

}  // namespace tieline::store
