#include "solver/continuation/plan.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// A step is aimed at the first part of the miss that a link allows, and taken again above the second.
constexpr double aimed_bend = 0.6;
constexpr double largest_bend = 0.9;
constexpr double first_reach_pu = 0.06;
/// A step that had to be cut to this part of its reach is creeping toward limits that do not settle.
constexpr double least_part_of_reach = 0.125;
/// A plan ends within this share of a nose that a tangent of this speed foretells.
constexpr double near_nose_share = 0.024;
constexpr double steep_tangent = 0.5;
constexpr int most_legs = 32;
/// Short of its goal by less than this share, a plan has as good as reached it.
constexpr double negligible_share = 0.005;
/// A waypoint is given up after so many corrections in all, or that have not halved its distance from the curve.
constexpr int most_corrections = 16;
constexpr int most_idle_corrections = 4;

Course course_to(const Linearisation& from, double until, double reach = continuation::longest_step) {
  return {.sign = from.sign,
          .until = until,
          .longest_step = reach,
          .refactor_distance = continuation::driver_refactor_distance};
}

/// Toward a nose, the tangent grows as one over the square root of the share that is left. Limits make a flat one grow
/// too, so that gives none.
double nose_ahead(const CurvePoint& before, const CurvePoint& here) {
  const double growth = std::pow(here->top_speed() / before->top_speed(), 2) - 1;
  return here->top_speed() > steep_tangent && growth > 0
             ? here->at.parameter + (here->at.parameter - before->at.parameter) / growth
             : std::numeric_limits<double>::infinity();
}

/// Of the next step, after one that `moved` so far with that bend.
double reach_after(double reach, double moved, double bend) {
  const double fitting = moved * std::clamp(std::sqrt(aimed_bend / bend), 0.25, 2.0);
  if (!(bend < largest_bend)) {
    return std::min(fitting, aimed_bend * moved);
  }
  return std::min(continuation::longest_step, bend < aimed_bend ? std::max(fitting, reach) : fitting);
}

}  // namespace

Plan plan_curve(const CurvePoint& from, double until, double widest_share) {
  Plan plan;
  double reach = first_reach_pu;
  for (int legs = 0; legs < most_legs && reach > continuation::shortest_radius; ++legs) {
    const CurvePoint here = plan.waypoints.empty() ? from : plan.waypoints.back();
    if (here->at.parameter >= until - (plan.meets_turn ? negligible_share : 0)) {
      return plan;
    }
    if (x_node_distance(from->at.boundary, here->at.boundary) > continuation::longest_step) {
      break;
    }
    const double nose = nose_ahead(plan.waypoints.size() > 1 ? plan.waypoints.rbegin()[1] : from, here);
    if (nose < until && nose < here->at.parameter + near_nose_share) {
      plan.meets_turn = true;
      return plan;
    }
    const bool is_last_leg = until - here->at.parameter < 1.25 * widest_share;
    const double goal = is_last_leg ? until : here->at.parameter + widest_share;
    Course course = course_to(*here, nose < goal ? nose - near_nose_share / 2 : goal, reach);
    course.ends_after_one_step = true;
    const Leg leg = trace(here, course);
    if (leg.end == Leg::nose) {
      plan.meets_turn = true;
      until = std::min(until, bracket_between(*leg.last, *leg.beyond).lower) - continuation::last_state_clearance;
      std::erase_if(plan.waypoints,
                    [&](const CurvePoint& each) { return each->at.parameter > until + negligible_share; });
      continue;
    }
    const double moved = leg.end == Leg::arrived ? std::min(reach, distance_between(here->at, leg.last->at)) : 0;
    if (leg.end != Leg::arrived || (leg.last->at.parameter < course.until && moved < least_part_of_reach * reach)) {
      plan.is_lost = true;
      break;
    }
    const double bend = own_bend_between(*here, *leg.last);
    reach = reach_after(reach, moved, bend);
    if (bend < largest_bend) {
      plan.waypoints.push_back(leg.last);
    }
  }
  plan.meets_turn = false;
  return plan;
}

// Limits and headroom in other areas bend the equations where no equivalent shows it, and Newton's method can leap back
// and forth. So first the areas stop such leaps at the setpoint. If they go on, the step is bisected.
Task<CheckedPoint> reach_waypoint(Coordinator& coordinator, CurvePoint waypoint, bool is_last) {
  const Course course = course_to(*waypoint, waypoint->at.parameter);
  const auto is_reached = [&](const CheckedPoint& point) {
    return course.until == 1 ? outage_tolerance.is_met_at(point) : (is_last ? holds(point) : is_on_curve(point));
  };
  double nearest = continuation::longest_step;
  CurvePoint before;
  for (int corrections = 0, idle = 0, reversals = 0; corrections < most_corrections && idle < most_idle_corrections;
       ++corrections) {
    CheckedPoint here;
    if (is_last) {
      here = co_await coordinator.check_before_nose(waypoint);
    } else {
      here = co_await coordinator.check(waypoint->at);
    }
    if (!here || here->sign != course.sign || !(here->distance < continuation::longest_step)) {
      break;
    }
    if (is_reached(here)) {
      co_return here;
    }
    idle = here->distance < nearest / 2 ? 0 : idle + 1;
    nearest = std::min(nearest, here->distance);
    const double back = before ? reversal_at(*before, *here.point) : 0;
    before = here.point;
    reversals += back > 0.5 ? 1 : 0;
    if (reversals > 0 || corrections >= continuation::free_switching_exchanges) {
      coordinator.stop_at_set_points();
    }
    if (Position between = here->after(0, std::max(0.5 / back, 0.25));
        back > 0.5 && reversals > 1 && evaluate(between)) {
      waypoint = std::make_shared<const Linearisation>(std::move(between));
    } else if (const Leg leg = trace(here.point, course); leg.end == Leg::arrived) {
      waypoint = leg.last;
    } else {
      break;
    }
  }
  co_return CheckedPoint{};
}

Task<CheckedPoint> reach_halfway(Coordinator& coordinator, CheckedPoint from, double until) {
  const Leg leg = trace(from.point, course_to(*from.point, std::midpoint(from->at.parameter, until)));
  if (leg.end != Leg::arrived) {
    co_return CheckedPoint{};
  }
  co_return co_await reach_waypoint(coordinator, leg.last);
}

}  // namespace tieline::solver
