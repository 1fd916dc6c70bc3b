#pragma once

// What an outage's owner expects of the curve, from its own area and the others' equivalents.

#include <vector>

#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

/// While the owner's X-nodes move by less, the equivalents are good enough for a span nine times in ten.
inline constexpr double unfelt_move_pu = 0.02;

struct Plan {
  std::vector<CurvePoint> waypoints;
  CurveEnd turn;         ///< If it meets one: shortly after the last waypoint, or after its start if it has none.
  bool is_lost = false;  ///< The owner finds no way on from there.
  CurvePoint from;
};

/// It takes no exchange. It ends at the share `until`, before a turn, or where the equivalents are no longer trusted.
/// No two waypoints lie over `widest_share` apart.
Plan plan_curve(const CurvePoint& from, double until, double widest_share);

/// Toward a nose, the tangent grows as one over the square root of the share that is left. Infinite if it has not
/// grown.
double nose_ahead(const Linearisation& before, const Linearisation& here);

/// Of a step of an area's boundary: the most that it moves a magnitude, or the weighted angle between two X-nodes.
double spread_of(std::span<const double> step);

/// The same of the step between two positions, for an area with those X-nodes.
double move_at(std::span<const int> x_nodes, const Position& from, const Position& to);

/// The most that any X-node's magnitude moves, or the weighted angle between two of the driver's own.
double x_node_move(const Position& from, const Position& to);
/// Whether the other areas' equivalents are likely to mislead over that move.
bool is_felt_elsewhere(const Position& from, const Position& to);

}  // namespace tieline::solver
