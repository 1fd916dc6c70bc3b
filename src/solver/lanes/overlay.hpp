#pragma once

// What a group's outages change: in the equations that a sweep evaluates, and in the steps that the base factors give.

#include <span>
#include <vector>

#include "solver/lanes/lane_case.hpp"

namespace tieline::solver {

/// One lane for each case.
EquationLanes overlay(const LaneArea& area, std::span<LaneCase* const> cases);
/// Takes out the lost units, at the lanes' present slacks, and the dark buses.
void write_patches(const LaneArea& area, std::span<LaneCase* const> cases, EquationLanes& equations);

/// The sides that the lost units leave at the base solution.
std::vector<Side> lost_generation(const LaneArea& area, std::span<LaneCase* const> cases);
/// Adds each moving lane's Correction to the step in `linear`.
void correct_step(const LinearModel& model, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                  const Voltages& voltages, EquationLanes& equations, LinearLanes& linear);

}  // namespace tieline::solver
