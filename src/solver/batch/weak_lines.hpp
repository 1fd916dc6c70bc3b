// Behind a high impedance, a residual within the tolerance can stand for a large error. Few of an area's buses are
// there, and an outage can put others there only by leaving them on one of a few lines. So only those are watched.
#pragma once

#include <vector>

#include "solver/batch/kernels.hpp"

namespace tieline::solver {

class WeakLines {
 public:
  explicit WeakLines(const Tables& tables);

  /// After an evaluation, before its forward solve: the largest residual of the buses that are behind them in the base
  /// case, each over its `tolerated_share`.
  [[nodiscard]] PerLane<float> residuals(const LinearLanes& linear) const;
  /// The sum of the steps across them.
  [[nodiscard]] PerLane<float> steps(const LinearLanes& linear) const;
  /// The residuals do not show how far such a bus's plant is past a limit.
  [[nodiscard]] bool lead_to_plant() const { return lead_to_plant_; }

 private:
  std::vector<std::pair<int, int>> ends_;       ///< Positions.
  std::vector<std::pair<int, float>> weights_;  ///< By position.
  bool lead_to_plant_ = false;
};

}  // namespace tieline::solver
