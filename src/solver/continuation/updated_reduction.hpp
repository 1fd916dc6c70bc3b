#pragma once

// A reduction of the system K, used for K + U V^T without factoring anything large again. The weights w = V^T x are
// further unknowns, and are eliminated after the X-nodes.

#include <memory>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

/// U V^T within the rows of one part.
struct Update {
  std::vector<int> rows;
  Matrix flows;       ///< U.
  Matrix directions;  ///< V^T.
};

/// Its functions are those of a Reduction.
class UpdatedReduction {
 public:
  /// `by_slack` is one more update: a change of the slack's column. It reduces `sides` in the same pass.
  UpdatedReduction(std::shared_ptr<const Reduction> reduction, std::vector<Update> updates, const Matrix& by_slack,
                   Matrix& sides);

  [[nodiscard]] const std::shared_ptr<const Reduction>& without_updates() const { return reduction_; }
  /// Of the matrices that it adds to that.
  [[nodiscard]] std::size_t entries() const;
  /// Those of the kept X-nodes, and the slack's.
  [[nodiscard]] std::span<const int> kept_rows() const { return kept_rows_; }
  [[nodiscard]] BoundaryPart equivalent() const;
  /// Takes from the kept rows of `sides` what the equivalent makes of the kept rows of `steps`.
  void subtract_flows(const Matrix& steps, Matrix& sides) const;
  void reduce(Matrix& sides) const;
  void expand(Matrix& steps) const;
  [[nodiscard]] int sign() const { return sign_; }

 private:
  /// A block of U, reduced.
  struct Flows {
    std::vector<int> rows;
    std::vector<int> weights;  ///< Which its columns are for. The slack's is the first of all.
    Matrix values;
  };

  /// Sums V^T U in `coupling`, over the eliminated rows.
  void reduce(std::vector<Update> updates, Matrix& coupling);
  /// V^T times `sides`, which the reduction without updates has reduced.
  [[nodiscard]] Matrix weighed(const Matrix& sides) const;
  void eliminate_weights(Matrix& sides) const;
  void subtract_weighted_flows(const Matrix& weights, Matrix& sides) const;
  [[nodiscard]] std::span<const int> flow_rows() const { return std::span(kept_rows_).first(kept_rows_.size() - 1); }
  [[nodiscard]] Matrix weights_of(const Matrix& kept_steps) const;

  std::shared_ptr<const Reduction> reduction_;
  std::vector<int> kept_rows_;
  std::vector<Flows> flows_;
  std::vector<Flows> directions_;  ///< The same for V^T.
  DenseLu coupling_;
  Matrix kept_flows_;  ///< U's rows of the kept X-nodes.
  Matrix by_kept_;     ///< How the weights depend on the steps of the kept rows.
  int sign_ = 1;
};

}  // namespace tieline::solver
