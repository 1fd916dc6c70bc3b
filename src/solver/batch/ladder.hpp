#pragma once

// Most roots that the guards doubt are the ends of their curves, and the lanes can show that.
//
// A *ladder* solves one outage at sixteen shares, a *rung* in each lane, against the others' equivalents. What is lost
// is replaced in part by the powers that it had, as on the general path. If every rung converges, and no voltage bends
// much from the base solution over the rungs to the outage's, they all lie on one curve. A turn would show as a jump.

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// Whether stand-ins at the owner's own buses give the outage's whole curve.
bool has_rungs(const LaneCase& outage);

/// For an owner's case that has closed, and has its `last_group`. The plants that switch at any rung are added to those
/// that it has ever switched.
bool climbs(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid, LaneCase& top);

}  // namespace tieline::solver
