#pragma once

// What an outage's owner expects of the curve, from its own area and the others' equivalents.

#include <vector>

#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

struct Plan {
  std::vector<CurvePoint> waypoints;
  CurveEnd turn;         ///< If it meets one: shortly after the last waypoint, or after its start if it has none.
  bool is_lost = false;  ///< The owner finds no way on from there.
};

/// It takes no exchange. It ends at the share `until`, before a turn, or where the equivalents are no longer trusted.
/// No two waypoints lie over `widest_share` apart.
Plan plan_curve(const CurvePoint& from, double until, double widest_share);

/// Whether the other areas' equivalents are likely to mislead over that move.
bool is_felt_elsewhere(const Position& from, const Position& to);

}  // namespace tieline::solver
