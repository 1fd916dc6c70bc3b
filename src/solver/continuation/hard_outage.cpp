#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/outage_in_long_steps.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// The curve has led to a root that is not sound, or has ended where no plant holds a voltage or no grid could run.
bool has_left_upper_branch(const Verdict& verdict) {
  if (verdict.is_root()) {
    return !verdict.is_sound();
  }
  const CheckedPoint& last = verdict.point ? verdict.point : verdict.furthest;
  return !last || !last.any(&Answer::holds_voltage) || last.any(&Answer::implausible);
}

/// Of the X-nodes and the conductor's own buses, the voltage that moves fastest along the curve rises.
bool is_rising(const Linearisation& point) {
  std::vector<double> speeds{0};
  std::ranges::transform(point.tangent.nodes, std::back_inserter(speeds), &Pair::q);
  for (std::size_t row = 1; row + 2 < point.tangent.boundary.size(); row += 2) {
    speeds.push_back(point.tangent.boundary[row]);
  }
  const auto [lowest, highest] = std::ranges::minmax(speeds);
  return highest > -lowest;
}

/// A nose may end a curve that never was the upper branch, as when a remote plant is replaced by its fixed output. A
/// small network has looked beyond every nose already.
bool may_hide_sound_root(const IslandProblem& problem, const CheckedPoint& start, const Verdict& verdict) {
  return !verdict.is_root() && verdict.reason != peer::REASON_UNDETERMINED && !problem.is_small &&
         (problem.confirms_every_nose() || falls_with_support(start->at));
}

/// Lets the plants move toward their setpoints and then, if it is `thorough`, starts as a central solver would.
Task<Verdict> seek_sound_root(Coordinator& coordinator, CheckedPoint start, bool thorough) {
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  const Verdict relaxed = co_await relax(coordinator, start, outage_tolerance);
  if (relaxed.is_sound() || !thorough) {
    co_return relaxed;
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  co_return co_await solve_as_central_solver(coordinator, start, outage_tolerance, rank_of);
}

/// The upper branch comes before the state that is connected to the base case.
Task<Verdict> on_upper_branch(Coordinator& coordinator, CheckedPoint start, Verdict verdict,
                              const IslandProblem& problem) {
  verdict = co_await with_standing(coordinator, std::move(verdict));
  if (verdict.is_sound()) {
    co_return verdict;
  }
  Verdict found;
  if (has_left_upper_branch(verdict) || may_hide_sound_root(problem, start, verdict)) {
    found = co_await upper_twin_of(coordinator, verdict, outage_tolerance);
    const bool is_twinless = found.standing == Standing::twinless;
    if (is_twinless) {
      verdict.standing = Standing::twinless;
    } else if (found.standing == Standing::implausible && found.reason == peer::REASON_NONE) {
      verdict = found;
    }
    if (!found.is_sound()) {
      found = co_await seek_sound_root(coordinator, start, !is_twinless);
    }
  } else if (verdict.reason == peer::REASON_COLLAPSE && !problem.is_small && is_rising(*verdict.point.point)) {
    // Where the voltages run upward, the plants may find a state further down.
    found = co_await seek_sound_root(coordinator, start, false);
  }
  // Long steps check no point just where the last plant reaches its limit.
  const bool may_lose_control =
      !problem.is_small && !verdict.is_root() && rests_on_few_plants(verdict.furthest ? verdict.furthest : start);
  if (!found.is_sound() && (coordinator.has_lost_voltage_control() || may_lose_control)) {
    found = co_await regain_voltage_control(coordinator, start, outage_tolerance);
  }
  if (found.is_sound() && (found.reason == peer::REASON_NONE || verdict.reason == peer::REASON_UNDETERMINED)) {
    co_return found;
  }
  co_return verdict.reason == peer::REASON_NONE&& verdict.standing == Standing::lower_branch ? Verdict{} : verdict;
}

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  Coordinator coordinator(channel, problem.parties, key, problem.handover.budget);
  coordinator.heed(problem.handover.haste, Haste::ends_hard_outages, Haste::ends_searches);
  coordinator.set_budget(continuation::outage_exchanges);
  const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::LAST_SOLUTION));
  if (!start) {
    co_return Verdict{};
  }
  Verdict verdict;
  if (problem.is_small) {
    verdict = co_await solve_in_lockstep(coordinator, problem, start);
  } else {
    verdict = co_await solve_in_long_steps(coordinator, problem, start);
  }
  verdict = co_await with_standing(coordinator, std::move(verdict), !problem.is_modest);
  if (problem.is_modest || verdict.standing != Standing::twinless) {
    verdict = co_await on_upper_branch(coordinator, start, std::move(verdict), problem);
  }
  // Even a sound root need not be the one that the whole search would have chosen.
  if (coordinator.was_cut_short()) {
    co_return Verdict{};
  }
  // Where no unit can move either way, the headroom has ended before any nose.
  const auto is_fixed = [](const peer::PathAnswer& area) {
    return area.slack_range().least() == area.slack_range().most();
  };
  if (verdict.reason == peer::REASON_COLLAPSE && start.all(is_fixed)) {
    co_return Verdict{peer::REASON_SHORTFALL};
  }
  if (verdict.reason != peer::REASON_NONE && verdict.reason != peer::REASON_COLLAPSE) {
    co_return verdict;
  }
  if (!verdict.is_concluded()) {
    verdict.point = co_await coordinator.conclude(verdict.point);
  }
  co_return has_concluded(verdict, outage_tolerance) ? verdict : Verdict{};
}

}  // namespace tieline::solver
