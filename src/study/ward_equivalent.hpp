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
#include <vector>

#include "base/federation.hpp"
#include "grid/model/model.hpp"
#include "proto/study.pb.h"

namespace tieline::study {

/// Lines of negative reactance can keep the solver from the base case, and without them outages are estimated badly.
enum class Capacitors : bool { left_out, kept };

/// Adds one island's equivalent to a grid on the same per-unit base. Its ties still lack their peers, ends and kV.
/// Of the `restated` ties, the far ends say again what they draw while they are open.
void add_ward_equivalent(const peer::Equivalent& equivalent, double rotation_rad, SlackRule slack,
                         const std::set<std::uint32_t>& restated, Capacitors capacitors, grid::Grid& grid);

std::vector<const peer::Equivalent*> islands_of(const peer::Equivalent& whole);

/// Behind each tie of all its islands, and on each side of zero on which some unit moves.
std::vector<peer::StudyInputs::Headroom> headroom_of(const peer::Equivalent& whole);

/// It took the whole slack, for want of a reference unit in its island.
bool had_largest_unit(const peer::Equivalent& equivalent);

grid::BusIndex add_dark_bus(grid::Grid& grid);

/// An island of one bus, with a unit that has no limits.
grid::BusIndex add_infinite_bus(grid::Grid& grid);

}  // namespace tieline::study
