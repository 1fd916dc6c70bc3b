#include "solver/continuation/waypoints.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "solver/continuation/focus.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// Runs the jobs side by side, and gives their states up to the first that has none. The later ones are not awaited.
Task<CheckedPlan> states_of(Coordinator& coordinator, std::vector<Job<CheckedPoint>> jobs) {
  std::vector<std::optional<CheckedPoint>> ended(jobs.size());
  std::vector<Job<CheckedPoint>> noting;
  noting.reserve(jobs.size());
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    noting.emplace_back([&, index](Coordinator& each) -> Task<CheckedPoint> {
      CheckedPoint state = co_await jobs[index](each);
      co_return ended[index].emplace(std::move(state));
    });
  }
  const std::function<bool(const CheckedPoint&)> has_gap = [&](const CheckedPoint& /*state*/) {
    const auto first = std::ranges::find_if_not(ended, [](const auto& each) { return each && *each; });
    return first != ended.end() && first->has_value();
  };
  std::vector<CheckedPoint> states = co_await in_parallel(coordinator, std::move(noting), has_gap);
  const auto gap = std::ranges::find_if(states, std::logical_not{});
  const auto folded = std::find_if(gap, states.end(), [](const CheckedPoint& state) { return state.fold.has_value(); });
  std::optional<double> fold = folded != states.end() ? folded->fold : std::nullopt;
  // A move to a boundary that lies far off the curve can end too soon.
  if (fold && gap != states.begin() && *fold < gap[-1]->at.parameter) {
    fold.reset();
  }
  states.erase(gap, states.end());
  co_return CheckedPlan{std::move(states), fold};
}

}  // namespace

Task<CheckedPlan> check_plan(Coordinator& coordinator, const Plan& plan, int forward_sign, double until,
                             bool ends_before_turn) {
  std::vector<Job<CheckedPoint>> jobs;
  const auto add = [&](const CurvePoint& point, double latest, Role role) {
    jobs.emplace_back([=](Coordinator& each) { return confirm(each, whole_of(point), forward_sign, latest, role); });
  };
  for (const CurvePoint& point : plan.waypoints) {
    const bool is_last = point == plan.waypoints.back() && ends_before_turn;
    add(point, std::midpoint(point->at.parameter, until), is_last ? Role::last_state : Role::waypoint);
  }
  if (plan.turn.beyond) {
    add(plan.turn.last.point, 1 - continuation::doubtful_share, Role::side_of_turn);
    add(plan.turn.beyond.point, 1 - continuation::doubtful_share, Role::side_of_turn);
  }
  return states_of(coordinator, std::move(jobs));
}

std::vector<CheckedPoint>::const_iterator first_beyond(const std::vector<CheckedPoint>& points, int forward_sign) {
  return std::ranges::find(points, -forward_sign, [](const CheckedPoint& each) { return each->sign; });
}

std::vector<CheckedPoint> fit_for_chain(const CheckedPoint& from, const std::vector<CheckedPoint>& points,
                                        std::size_t most) {
  const auto beyond = first_beyond(points, from->sign);
  double latest = 1;
  if (beyond != points.begin() && beyond != points.end()) {
    latest = bracket_between(*beyond[-1].point, *beyond->point).upper - continuation::last_state_clearance / 4;
  }
  std::vector<CheckedPoint> states;
  for (const CheckedPoint& state : std::span(points.begin(), beyond) | std::views::take(most)) {
    const double share = state->at.parameter;
    if (share <= latest && share > (states.empty() ? from : states.back())->at.parameter) {
      states.push_back(state);
    }
  }
  return states;
}

double nose_foretold(const CheckedPoint& from, std::span<const CheckedPoint> states, double least_speed) {
  return !states.empty() && states.back()->top_speed() > least_speed
             ? nose_ahead(*(states.size() > 1 ? states.rbegin()[1] : from).point, *states.back().point)
             : std::numeric_limits<double>::infinity();
}

CheckedPoint hold_back_before(double nose, std::vector<CheckedPoint>& states) {
  const auto is_near = [=](const CheckedPoint& state) {
    return state->at.parameter > nose - continuation::last_state_clearance / 2;
  };
  CheckedPoint furthest = !states.empty() && is_near(states.back()) ? states.back() : CheckedPoint{};
  std::erase_if(states, is_near);
  return furthest;
}

}  // namespace tieline::solver
