#pragma once

// A reduction of the system K, used for K + U V^T without factoring anything large again. The weights w = V^T x are
// further unknowns, and are eliminated after the X-nodes.

#include <memory>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

/// Its functions are those of a Reduction.
class UpdatedReduction {
 public:
  /// `flows` is U and `directions` is V^T, over the rows of the whole system and the slack's. It reduces `sides` at
  /// once, so that a path, which holds several of these, need not keep the directions. `flows` has room for them.
  UpdatedReduction(std::shared_ptr<const Reduction> reduction, Matrix flows, Matrix directions, Matrix& sides);

  [[nodiscard]] const std::shared_ptr<const Reduction>& without_updates() const { return reduction_; }
  /// Those of the kept X-nodes, and the slack's.
  [[nodiscard]] std::span<const int> kept_rows() const { return kept_rows_; }
  [[nodiscard]] BoundaryPart equivalent() const;
  /// Takes from the kept rows of `sides` what the equivalent makes of the kept rows of `steps`.
  void subtract_flows(const Matrix& steps, Matrix& sides) const;
  void expand(Matrix& steps) const;
  [[nodiscard]] int sign() const { return sign_; }

 private:
  [[nodiscard]] std::span<const int> flow_rows() const { return std::span(kept_rows_).first(kept_rows_.size() - 1); }
  [[nodiscard]] View<const double> reduced_flows() const {
    return flows_.view().part(0, 0, flows_.rows(), kept_flows_.columns());
  }
  [[nodiscard]] Matrix weights_of(const Matrix& kept_steps) const;

  std::shared_ptr<const Reduction> reduction_;
  std::vector<int> kept_rows_;
  Matrix flows_;       ///< U and the sides, reduced.
  Matrix kept_flows_;  ///< Its rows of the kept X-nodes.
  Matrix by_kept_;     ///< How the weights depend on the steps of the kept rows.
  int sign_ = 1;
};

}  // namespace tieline::solver
