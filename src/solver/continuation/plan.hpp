#pragma once

// What an outage's owner expects of the curve, from its own area and the others' equivalents.

#include <vector>

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

struct Plan {
  std::vector<CurvePoint> waypoints;
  bool meets_turn = false;  ///< Shortly after the last waypoint, or after its start if it has none.
  bool is_lost = false;     ///< The owner finds no way on from there.
};

/// It takes no exchange. It ends at the share `until`, before a turn, or where the equivalents are no longer trusted.
/// No two waypoints lie over `widest_share` apart.
Plan plan_curve(const CurvePoint& from, double until, double widest_share);

/// Has the other areas follow to a waypoint, and corrects it until it is on the curve. Gives nothing if that fails. The
/// areas conclude at a root, and at a waypoint that `is_last` before a turn, which is also corrected more closely.
Task<CheckedPoint> reach_waypoint(Coordinator& coordinator, CurvePoint waypoint, bool is_last = false);

/// The same for a waypoint halfway from a state to the share `until`.
Task<CheckedPoint> reach_halfway(Coordinator& coordinator, CheckedPoint from, double until);

}  // namespace tieline::solver
