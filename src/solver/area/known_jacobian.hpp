#pragma once

#include <memory>
#include <mutex>

#include "proto/solve.pb.h"
#include "solver/algebra/bordered_lu.hpp"

namespace tieline::solver {

/// A Jacobian that has been sent whole.
class KnownJacobian {
 public:
  KnownJacobian(Matrix exact, peer::Jacobian sent, const BorderedLu& factors)
      : exact(std::move(exact)), sent(std::move(sent)), border_mark(factors.border_mark()) {}

  /// The factors behind Z, as if weak sources stood at the X-nodes.
  [[nodiscard]] const DenseLu& closed() const;
  [[nodiscard]] std::size_t bytes() const { return 2 * sizeof(double) * exact.rows() * exact.columns(); }

  const Matrix exact;
  const peer::Jacobian sent;
  const std::shared_ptr<const void> border_mark;  ///< Of the factors that it came from.

 private:
  mutable std::once_flag once_;
  mutable DenseLu closed_;
};

}  // namespace tieline::solver
