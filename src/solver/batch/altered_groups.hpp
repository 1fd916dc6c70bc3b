// What an outage does to the groups of plants, on the fast path.
#pragma once

#include <vector>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// Gives the case the groups that have lost units, and corrects the base factors for the way in which the others now
/// share. If a unit that still runs goes to another group or to none, the case `regroups`.
void alter_groups(const LaneArea& area, const LinearModel& model, LaneCase& outage);

/// Adds the positions that a model should watch for that. Without them the case only converges more slowly.
void watch_groups(const LaneArea& area, const Change& change, std::vector<int>& positions);

}  // namespace tieline::solver
