#include "solver/continuation/plan.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"

namespace tieline::solver {
namespace {

/// A step is aimed at the first part of the miss that a link allows, and taken again above the second.
constexpr double aimed_bend = 0.72;
constexpr double largest_bend = 0.93;
/// Where the X-nodes move too, the other areas add a bend that the owner cannot see: up to this part of its own, and by
/// themselves all that a link allows at a move of the second. A link that fails costs three exchanges.
constexpr double most_added_bend = 0.6;
constexpr double bending_x_node_move_pu = 0.06;
/// A goal that lies within the second is tried at once.
constexpr double first_reach_pu = 0.035;
constexpr double longest_first_reach_pu = 0.06;
/// A plan looks for the turn within this share of a nose that a tangent of this speed foretells.
constexpr double near_nose_share = 0.03;
constexpr double steep_tangent = 0.5;
/// Its last waypoint is aimed this far before a turn, and lies no nearer than the second.
constexpr double aimed_clearance = 1.5 * continuation::last_state_clearance;
constexpr double least_clearance = continuation::last_state_clearance / 2;
constexpr int most_legs = 32;

/// Toward a nose, the tangent grows as one over the square root of the share that is left. Limits make a flat one grow
/// too, so that gives none.
double nose_ahead(const CurvePoint& before, const CurvePoint& here) {
  const double growth = std::pow(here->top_speed() / before->top_speed(), 2) - 1;
  return here->top_speed() > steep_tangent && growth > 0
             ? here->at.parameter + (here->at.parameter - before->at.parameter) / growth
             : std::numeric_limits<double>::infinity();
}

/// Of the next step, after one that `moved` so far with that bend, while the tangent grew by that factor.
double reach_after(double reach, double moved, double bend, double growth) {
  const double fitting = moved * std::clamp(std::sqrt(aimed_bend / bend), 0.25, 2.0);
  if (!(bend < largest_bend)) {
    return std::min(fitting, aimed_bend * std::min(moved, reach));
  }
  const double onward =
      (bend < aimed_bend ? std::max(fitting, reach) : fitting) / std::sqrt(std::clamp(growth, 1.0, 1.6));
  return std::min(continuation::longest_step, onward);
}

}  // namespace

Plan plan_curve(const CurvePoint& from, double until, double widest_share) {
  Plan plan;
  const bool is_near = from->length_of(until - from->at.parameter) < longest_first_reach_pu;
  double reach = is_near ? longest_first_reach_pu : first_reach_pu;
  double searched_until = 0;
  const auto finds_turn = [&](TurnSearch search) {
    const bool is_found = search.close_in_alone();
    searched_until = search.end().share();
    if (is_found) {
      plan.turn = search.end();
      until = std::min(until, searched_until - aimed_clearance);
      std::erase_if(plan.waypoints,
                    [&](const CurvePoint& each) { return each->at.parameter > searched_until - least_clearance; });
    }
    return is_found;
  };
  for (int legs = 0; legs < most_legs; ++legs) {
    const CurvePoint here = plan.waypoints.empty() ? from : plan.waypoints.back();
    const double share = here->at.parameter;
    if (share >= until || (plan.turn.beyond && share > plan.turn.share() - near_nose_share)) {
      return plan;
    }
    plan.is_lost = reach < continuation::shortest_radius;
    if (plan.is_lost || x_node_distance(from->at.boundary, here->at.boundary) > continuation::longest_step) {
      break;
    }
    const CurvePoint before = plan.waypoints.size() > 1 ? plan.waypoints.rbegin()[1] : from;
    const double nose = plan.turn.beyond ? 2 : nose_ahead(before, here);
    const bool is_near_nose = nose < std::min(until, share + near_nose_share);
    if (is_near_nose && share >= searched_until && finds_turn({before, {here}})) {
      continue;
    }
    double goal = until - share < 1.25 * widest_share ? until : share + widest_share;
    goal = nose < goal && !is_near_nose ? nose - aimed_clearance : goal;
    const CurvePoint next = stride(here, Aim::onward, {here->sign, reach, goal}, Role::waypoint);
    if (next && next->sign != here->sign && !plan.turn.beyond) {
      TurnSearch search(nullptr, {here});
      search.take_all({{next}});
      if (finds_turn(search)) {
        continue;
      }
    }
    if (!next || next->sign != here->sign || next->at.parameter <= share) {
      reach = std::min(reach, here->length_of(goal - share)) / 4;
      continue;
    }
    const double moved = distance_between(here->at, next->at);
    const double outside = x_node_distance(here->at.boundary, next->at.boundary);
    const double bend = own_bend_between(*here, *next) *
                            (1 + std::min(most_added_bend, 2 * outside / std::max(moved, continuation::same_place))) +
                        std::pow(outside / bending_x_node_move_pu, 2);
    reach = reach_after(reach, moved, bend, next->top_speed() / here->top_speed());
    if (bend < largest_bend) {
      plan.waypoints.push_back(next);
    }
  }
  plan.turn = {};
  return plan;
}

}  // namespace tieline::solver
