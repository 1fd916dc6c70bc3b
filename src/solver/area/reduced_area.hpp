#pragma once

#include <array>
#include <span>
#include <vector>

#include "solver/algebra/matrix.hpp"
#include "solver/area/interior.hpp"

namespace tieline::solver {

/// An area's equations with its buses eliminated, in one regime.
class ReducedArea {
 public:
  enum Column : std::uint8_t { residuals, by_slack, by_share };

  /// `area` has factors, and outlives this. Its units are linearised at `slack`.
  ReducedArea(const Interior& area, double slack) : ReducedArea(area, slack, area.residuals_by_share()) {}
  /// With another parameter in the share's place: `slopes` is dF by that.
  ReducedArea(const Interior& area, double slack, std::vector<Pair> slopes);

  [[nodiscard]] const Interior& area() const { return area_; }
  /// Of the flows into the live halves: their values with the buses in balance, or their derivatives.
  [[nodiscard]] std::vector<double> flows(Column column) const;
  /// By the X-nodes and the slack.
  [[nodiscard]] Matrix jacobian() const;
  /// By node: the step that goes with one of the boundary, and that removes the residuals if it `corrects`.
  [[nodiscard]] std::vector<Pair> expand(std::span<const double> boundary_step, bool corrects) const;
  /// Both in one pass.
  [[nodiscard]] std::pair<std::vector<Pair>, std::vector<Pair>> expand(std::span<const double> corrector,
                                                                       std::span<const double> tangent) const;

 private:
  [[nodiscard]] std::vector<Pair> halfway(std::span<const double> boundary_step, bool corrects) const;

  const Interior& area_;
  std::array<std::vector<Pair>, 3> columns_;  ///< After the forward solve.
};

}  // namespace tieline::solver
