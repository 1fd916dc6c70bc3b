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

/// Whether a group has reached or left a limit although more output from one of its members lowers the regulated
/// voltage. The curve turns back where only that member still moves, which a test of the group as one plant cannot see.
bool switches_opposed_members(const LaneArea& area, const LinearModel& model, const LaneCase& outage);

}  // namespace tieline::solver
