#pragma once

#include <vector>

#include "solver/batch/correction.hpp"

namespace tieline::solver {

/// Where a plant switches, on an outage's curve in the linear model.
struct Corner {
  double share = 0;
  double depth_pu = 0;      ///< The most by which a switching plant's voltage is below its straight line.
  std::vector<Side> sides;  ///< They lead there from that line.
};

/// Whether the plants switch in a way that could give the curve a corner below its straight line.
bool may_dip(const Tables& tables, const Correction& correction);

/// The deepest few, of those deeper than `least_pu`. The curve ends at `end` in that lane, with the correction's modes.
/// A plant that is at a limit only between two corners is added to those that have ever switched.
std::vector<Corner> corners_of(const LinearModel& model, Correction& correction, const Voltages& end, int lane,
                               double least_pu);

}  // namespace tieline::solver
