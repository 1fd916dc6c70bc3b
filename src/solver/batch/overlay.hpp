#pragma once

// What a group's outages change: in the equations that are evaluated, and in the steps that the base factors give.

#include <span>
#include <vector>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// One lane for each case.
EquationLanes overlay(const LaneArea& area, std::span<LaneCase* const> cases);
/// Writes into the patches what the lost units would make at the lanes' present slacks.
void take_out_units(const LaneArea& area, std::span<LaneCase* const> cases, EquationLanes& equations);

/// The sides that the lost units leave at the base solution.
std::vector<Side> lost_generation(const LaneArea& area, std::span<LaneCase* const> cases);
/// Adds each moving lane's Correction to the step in `linear`, which has been probed. False if none has any.
bool correct_step(const LinearModel& model, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                  const Voltages& voltages, EquationLanes& equations, LinearLanes& linear);

}  // namespace tieline::solver
