#pragma once

// An area's equivalent as a network that the solver can open like any other: an extended Ward equivalent. It has a bus
// behind each tie. By the equivalent's Jacobian,
//
//   the line between buses i and j    has the susceptance -dP_i / d angle_j
//   the condenser of bus i            stands behind the susceptance sum_j dQ_i / d magnitude_j
//   the units at bus i                share the slack by -dP_i / d slack, on each side of zero by itself
//
// Each line has the ratio and shift at which it carries nothing in the equivalent's own solution. So a fixed load at
// each bus gives that solution's tie flow, and no line is near 90 degrees however wide the area is.

#include <set>

#include "base/federation.hpp"
#include "grid/model/model.hpp"
#include "proto/solve.pb.h"

namespace tieline::study {

/// Adds one island's equivalent to a grid on the same per-unit base. Its ties still lack their peers, ends and kV.
/// Of the `restated` ties, the far ends say again what they draw while they are open.
void add_ward_equivalent(const peer::Equivalent& equivalent, double rotation_rad, SlackRule slack,
                         const std::set<std::uint32_t>& restated, grid::Grid& grid);

/// It took the whole slack, for want of a reference unit in its island.
bool had_largest_unit(const peer::Equivalent& equivalent);

grid::BusIndex add_dark_bus(grid::Grid& grid);

/// An island of one bus, with a unit that has no limits.
grid::BusIndex add_infinite_bus(grid::Grid& grid);

}  // namespace tieline::study
