#pragma once

#include <memory>
#include <span>
#include <vector>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

/// Several areas as one linear equivalent, seen from the X-nodes that they share with the others. A `point` has the
/// rows of the boundary system: the angle and magnitude of each X-node, then the slack.
class Frozen {
 public:
  /// `sides` is minus their balanced flows at `point`.
  Frozen(std::shared_ptr<const Reduction> rest, Matrix sides, std::vector<double> point);

  [[nodiscard]] const std::shared_ptr<const Reduction>& rest() const { return rest_; }
  [[nodiscard]] const std::vector<double>& origin() const { return origin_; }
  /// Held at the shared X-nodes, the areas have no solution.
  [[nodiscard]] bool is_singular() const { return !is_finite(sides_); }

  /// Takes their flows at `point` from the rows of the shared X-nodes.
  void subtract_flows(std::span<const double> point, Matrix& sides) const;
  /// From the origin to `point`, but for the X-nodes that only they hold, which move as the equivalent says.
  [[nodiscard]] std::vector<double> steps_to(std::span<const double> point, std::span<const int> busy_x_nodes) const;
  /// By X-node: how far the shared ones are from the origin, a common rotation apart. The others have 0.
  [[nodiscard]] std::vector<double> strains(std::span<const double> point) const;

 private:
  [[nodiscard]] std::vector<double> change_to(std::span<const double> point) const;

  std::shared_ptr<const Reduction> rest_;
  Matrix sides_;  ///< Reduced.
  std::vector<double> origin_;
};

}  // namespace tieline::solver
