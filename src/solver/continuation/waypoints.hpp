#pragma once

// What the other areas make of a plan's waypoints, and which of those a chain is offered.

#include "solver/continuation/plan.hpp"

namespace tieline::solver {

/// A plan toward a share at which another has failed has this many waypoints at least.
inline constexpr int sections_before_a_failure = 4;

struct CheckedPlan {
  std::vector<CheckedPoint> points;  ///< Its waypoints and the sides of its turn, up to the first that has failed.
  std::optional<double> fold;        ///< The first that those which failed have met.
};

/// Side by side. No correction takes a waypoint past `until`.
Task<CheckedPlan> check_plan(Coordinator& coordinator, const Plan& plan, int forward_sign, double until,
                             bool ends_before_turn);

std::vector<CheckedPoint>::const_iterator first_beyond(const std::vector<CheckedPoint>& points, int forward_sign);

/// Of the first `most`. Corrections may have moved one behind the one before it, or up to the turn.
std::vector<CheckedPoint> fit_for_chain(const CheckedPoint& from, const std::vector<CheckedPoint>& points,
                                        std::size_t most);

/// The nose that the last state foretells, if its tangent is steeper than that, or else infinity. They follow `from`.
double nose_foretold(const CheckedPoint& from, std::span<const CheckedPoint> states, double least_speed);

/// Just before a nose a link takes many halvings, and no verdict needs it. So this drops the states that lie there, and
/// gives the furthest of them, if any.
CheckedPoint hold_back_before(double nose, std::vector<CheckedPoint>& states);

}  // namespace tieline::solver
