#pragma once

#include "round/solve.hpp"

namespace tieline::round {

/// Brings the whole result of the base case to this replica. It passes down a binary tree of centers from that of its
/// author, so no link carries more than two copies.
class WholeResult {
 public:
  explicit WholeResult(const Solve& solve) : solve_(solve) {}

  void fetch(Later<peer::BaseResult>::Waiter waiter);
  void serve(const Duty& duty);
  /// A sibling that has restarted gets it again, if this center is the root.
  void brief(ReplicaId sibling) const;

 private:
  [[nodiscard]] CenterId source() const;

  const Solve& solve_;
  bool asked_ = false;
};

}  // namespace tieline::round
