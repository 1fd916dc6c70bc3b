#pragma once

#include <span>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// Solves `cases`, a group of lanes at a time, so those that are alike should stand together, the hardest first. Each
/// iteration evaluates the AC equations and steps with the base factors and the case's correction.
///
/// An owner passes the grid on which its boundaries must end.
void solve_in_lanes(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid,
                    std::span<LaneCase* const> cases);

}  // namespace tieline::solver
