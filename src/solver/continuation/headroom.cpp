#include "solver/continuation/headroom.hpp"

#include <cmath>

#include "solver/continuation/lockstep.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

/// The state lies this part of its share past the end of the headroom, so that no rounding hides the excess.
constexpr double overshoot = 1e-3;

double slack_in(std::span<const double> boundary) {
  return boundary.rbegin()[1];
}

/// Only the units move.
Task<CheckedPoint> move_slack(Coordinator& coordinator, const CheckedPoint& from, double slack) {
  auto moved = std::make_shared<Linearisation>(*from.point);
  moved->at.boundary.rbegin()[1] = slack;
  peer::NewtonStep step;
  step.set_undivided(true);
  return coordinator.step_in_lockstep(moved, 0, step);
}

/// Newton's method on the slack alone. Units only drop out on its way, so it asks for no more than the schedules need.
Task<std::optional<double>> share_at_end_of_headroom(Coordinator& coordinator, CheckedPoint here) {
  while (here && std::isfinite(here->distance)) {
    const SlackRange& range = coordinator.slack_range();
    const double slack = slack_in(here->at.boundary);
    const double needed = slack + slack_in(here->boundary_step(1));
    const double next = range.nearest(needed);
    if (next == slack && range.excess(needed) != 0) {
      co_return 1 - range.excess(needed) / slack_in(here->tangent.boundary);
    }
    if (range.excess(needed) == 0 && !(std::abs(next) > (1 + overshoot) * std::abs(slack))) {
      break;
    }
    here = co_await move_slack(coordinator, here, next);
  }
  co_return std::nullopt;
}

bool is_short(const Candidate& state) {
  return state.reason == peer::REASON_SHORTFALL;
}

/// For where switching goes round in a circle.
Task<Candidate> follow_until(Coordinator& coordinator, CheckedPoint start, double share) {
  const Stretch way = co_await follow_in_lockstep(coordinator, std::move(start), outage_tolerance, share);
  co_return way.end.last.any(&peer::PathAnswer::overdrawn) ? Candidate{peer::REASON_SHORTFALL, way.end.last}
                                                           : Candidate{};
}

/// In the limit states that it has. Null if Newton's method does not get there at once.
Task<CheckedPoint> balance(Coordinator& coordinator, CheckedPoint here) {
  peer::NewtonStep step;
  step.set_length(1);
  for (int steps = 0; here && steps < continuation::most_corrections && !here.any(&peer::PathAnswer::implausible);
       ++steps) {
    if (here.all(&peer::PathAnswer::is_balanced) && here.mismatch_pu() < outage_tolerance.mismatch_pu) {
      co_return here;
    }
    here = co_await coordinator.step_in_lockstep(here.point, here->at.parameter, step);
  }
  co_return CheckedPoint{};
}

/// Tangled limits can end the curve anywhere, and whether a search then finds a legal state is luck. But a network that
/// gives way has no state left once its plants have switched, and a tangled one has one after every round.
Task<Candidate> carry_through_switching(Coordinator& coordinator, CheckedPoint here, double share) {
  constexpr int rounds = 4;
  peer::NewtonStep step;
  for (int round = 0; here && round <= rounds; ++round) {
    here = co_await balance(coordinator, co_await coordinator.step_in_lockstep(here.point, share, step));
    step.set_switching_share(1);
  }
  co_return here&& here.any(&peer::PathAnswer::overdrawn) ? Candidate{peer::REASON_SHORTFALL, here} : Candidate{};
}

}  // namespace

bool has_absurd_schedules(const CheckedPoint& start) {
  return std::abs(slack_in(start->boundary_step(1))) > absurd_slack;
}

Task<bool> schedules_pass_headroom(Coordinator& coordinator, CheckedPoint start) {
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  const std::optional<double> end = co_await share_at_end_of_headroom(coordinator, std::move(start));
  co_return end && *end < 1;
}

Task<Candidate> exhaust_headroom(Coordinator& coordinator, CheckedPoint start) {
  if (!start || has_absurd_schedules(start)) {
    co_return Candidate{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  const std::optional<double> end = co_await share_at_end_of_headroom(coordinator, start);
  if (!end || !(*end < 1)) {
    co_return Candidate{};
  }
  const Search search{.starts = {start},
                      .share = std::clamp((1 + overshoot) * *end, overshoot * overshoot, 1.0),
                      .attempts = continuation::textbook_attempts,
                      .tolerance = outage_tolerance,
                      .rank = [](const Candidate& state) { return is_short(state) ? 1.0 : 0.0; }};
  std::vector<Job<Candidate>> jobs{
      [&](Coordinator& each) { return switch_between_solves(each, search); },
      [&](Coordinator& each) { return follow_until(each, start, search.share); },
      [&](Coordinator& each) { return carry_through_switching(each, start, search.share); }};
  const std::function<bool(const Candidate&)> is_enough = is_short;
  const std::vector<Candidate> states = co_await in_parallel(coordinator, std::move(jobs), is_enough);
  const auto state = std::ranges::find_if(states, is_short);
  co_return state == states.end() ? Candidate{peer::REASON_COLLAPSE} : *state;
}

}  // namespace tieline::solver
