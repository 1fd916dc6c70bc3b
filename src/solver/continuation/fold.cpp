#include "solver/continuation/fold.hpp"

#include <algorithm>
#include <numeric>

#include "solver/continuation/link.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/turn.hpp"
#include "solver/continuation/waypoints.hpp"

namespace tieline::solver {
namespace {

constexpr int most_legs = 6;
/// Waypoints need lie no closer together.
constexpr double shortest_section = 1.5 * continuation::last_state_clearance;
/// Lockstep sets out this far before the fold, from a point that lies at most the second beyond the last state.
constexpr double probe_clearance = 0.002;
constexpr double longest_leap = 0.03;
constexpr int most_probes = 2;
/// One that needs more lies at the turn or beyond it.
constexpr int checks_of_a_probe = 2;
/// The search takes about ten. One that takes more has been misled, and must leave the curve its budget.
constexpr int most_exchanges = 32;

/// The furthest point before the fold that a move or two can reach.
Task<CheckedPoint> probe_toward(Coordinator& coordinator, CheckedPoint from, double fold) {
  for (int probes = 0; probes < most_probes && fold > from->at.parameter + 2 * probe_clearance; ++probes) {
    const double share = fold - probe_clearance;
    const CurvePoint aim =
        stride(from.point, Aim::onward, {from->sign, continuation::nose_width, share}, Role::planned);
    Coordinator brief = coordinator;
    brief.set_budget(std::min(brief.budget(), brief.exchanges() + checks_of_a_probe));
    const CheckedPoint probe = co_await confirm(brief, aim, from->sign, share, Role::waypoint);
    coordinator.catch_up(brief.exchanges());
    if (probe && probe->sign == from->sign && probe->at.parameter > from->at.parameter) {
      co_return probe;
    }
    fold = std::min(share, probe.fold.value_or(std::midpoint(from->at.parameter, share)));
  }
  co_return from;
}

}  // namespace

Task<Fold> approach_fold(Coordinator& coordinator, Focus& focus, CheckedPoint from, std::vector<CheckedPoint>& states,
                         double share) {
  Fold fold{.share = share};
  for (int legs_left = most_legs;; --legs_left) {
    fold.share = std::min(fold.share, nose_foretold(from, states, continuation::steep_tangent));
    const CheckedPoint held = hold_back_before(fold.share, states);
    if (held && (!fold.nearest || held->at.parameter > fold.nearest->at.parameter)) {
      fold.nearest = held;
    }
    fold.keeps_first = fold.keeps_first && !states.empty();
    const CheckedPoint last = states.empty() ? from : states.back();
    const double until = fold.share - continuation::last_state_clearance;
    const double rest = until - last->at.parameter;
    if (rest < continuation::last_state_clearance || legs_left <= 0) {
      co_return fold;
    }
    const Plan plan = focus.plan(last.point, until, std::max(rest / sections_before_a_failure, shortest_section));
    const CheckedPlan checked = co_await check_plan(coordinator, plan, from->sign, fold.share, true);
    const std::vector<CheckedPoint> more = fit_for_chain(last, checked.points, plan.waypoints.size());
    states.insert(states.end(), more.begin(), more.end());
    const auto reached = first_beyond(checked.points, from->sign) - checked.points.begin();
    if (reached < std::ssize(plan.waypoints)) {
      fold.share = std::min(plan.waypoints[reached]->at.parameter, checked.fold.value_or(1));
    } else if (more.empty() || plan.turn.has_turn() || plan.is_lost) {
      legs_left = 0;
    }
  }
}

Task<TurnAtFold> seek_turn_at(Coordinator& coordinator, CheckedPoint last_state, Fold fold) {
  coordinator.set_budget(std::min(coordinator.budget(), coordinator.exchanges() + most_exchanges));
  const double share = last_state->at.parameter;
  const bool has_nearer =
      fold.nearest && fold.nearest->at.parameter > share && fold.nearest->at.parameter < share + longest_leap;
  CheckedPoint from = has_nearer ? fold.nearest : last_state;
  from = co_await probe_toward(coordinator, from, std::min(fold.share, share + longest_leap));
  const double until = std::min({1.0, share + 2 * longest_leap, fold.share + continuation::last_state_clearance});
  const Stretch way = co_await follow_in_lockstep(coordinator, from, outage_tolerance, until);
  if (!way.end.beyond) {
    co_return TurnAtFold{};
  }
  TurnAtFold found{.turn = way.end};
  if (from.point != last_state.point) {
    found.may_be_off_curve = may_lie_on_another_piece(last_state, way.end);
    if (!found.may_be_off_curve) {
      found.may_be_off_curve = co_await may_leave_before_turn(coordinator, last_state, way.end.beyond, way.end.share());
    }
  }
  co_return found;
}

}  // namespace tieline::solver
