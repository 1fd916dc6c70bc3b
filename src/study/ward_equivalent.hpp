#pragma once

// An area's equivalent as a network that the solver can open like any other: an extended Ward equivalent. It has a bus
// behind each tie. By the equivalent's Jacobian,
//
//   the line between buses i and j    has the susceptance -dP_i / d angle_j
//   the condenser of bus i            stands behind the susceptance sum_j dQ_i / d magnitude_j
//   the unit at bus i                 shares the slack by -dP_i / d slack
//
// Each line has the ratio and shift at which it carries nothing in the equivalent's own solution. So a fixed load at
// each bus gives that solution's tie flow, and no line is near 90 degrees however wide the area is.

#include "base/federation.hpp"
#include "grid/model/model.hpp"
#include "proto/solve.pb.h"

namespace tieline::study {

/// Adds one island's equivalent to a grid on the same per-unit base. Its ties still lack their peers, ends and kV.
void add_ward_equivalent(const peer::Equivalent& equivalent, double rotation_rad, SlackRule slack, grid::Grid& grid);

/// An island of one bus, with a unit that has no limits.
grid::BusIndex add_infinite_bus(grid::Grid& grid);

}  // namespace tieline::study
