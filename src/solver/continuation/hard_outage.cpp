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

/// Then the plants may find a state further down.
bool runs_upward(const Verdict& verdict) {
  return verdict.reason == peer::REASON_COLLAPSE && is_rising(*verdict.point.point);
}

/// A nose may end a curve that never was the upper branch, as when a remote plant is replaced by its fixed output. A
/// small network has looked beyond every nose already.
Task<bool> nose_may_hide_sound_root(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start) {
  if (problem.is_small || problem.confirms_every_nose()) {
    co_return !problem.is_small;
  }
  co_return !co_await is_upper(coordinator, start);
}

/// It needs only the start, so it can run ahead, beside the curve. No part of it runs twice.
class SoundRootSearch {
 public:
  explicit SoundRootSearch(CheckedPoint start) : start_(std::move(start)) {}

  /// Lets the plants move toward their setpoints and then, if it is `thorough`, starts as a central solver would.
  Task<Verdict> run(Coordinator& coordinator, bool thorough) {
    if (!relaxed_) {
      coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
      relaxed_ = co_await relax(coordinator, start_, outage_tolerance);
    }
    if (relaxed_->is_sound() || !thorough) {
      co_return *relaxed_;
    }
    if (!central_) {
      coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
      central_ = co_await solve_as_central_solver(coordinator, start_, outage_tolerance, rank_of);
    }
    co_return *central_;
  }

  /// Tries plants as the one that holds its voltage, if the curve to that `end` may have left none. Long steps check no
  /// point just where the last plant reaches its limit.
  Task<Verdict> regain_control(Coordinator& coordinator, Verdict end, bool is_small) {
    const bool may_lose_control =
        !is_small && !end.is_root() && rests_on_few_plants(end.furthest ? end.furthest : start_);
    if (!coordinator.has_lost_voltage_control() && !may_lose_control) {
      co_return Verdict{};
    }
    if (!regained_) {
      regained_ = co_await regain_voltage_control(coordinator, start_, outage_tolerance);
    }
    co_return *regained_;
  }

 private:
  CheckedPoint start_;
  std::optional<Verdict> relaxed_;
  std::optional<Verdict> central_;
  std::optional<Verdict> regained_;
};

/// The upper branch comes before the state that is connected to the base case.
Task<Verdict> on_upper_branch(Coordinator& coordinator, CheckedPoint start, Verdict verdict,
                              const IslandProblem& problem, SoundRootSearch& search) {
  verdict = co_await with_standing(coordinator, std::move(verdict));
  if (verdict.is_sound()) {
    co_return verdict;
  }
  Verdict found;
  const bool is_nose = !verdict.is_root() && verdict.reason != peer::REASON_UNDETERMINED;
  bool is_thorough = has_left_upper_branch(verdict);
  if (!is_thorough && is_nose) {
    is_thorough = co_await nose_may_hide_sound_root(coordinator, problem, start);
  }
  if (is_thorough) {
    if (verdict.standing == Standing::lower_branch) {
      found = co_await solve_from_above(coordinator, verdict.point, start, outage_tolerance);
    }
    if (!found.is_sound()) {
      found = co_await search.run(coordinator, true);
    }
  } else if (!problem.is_small && runs_upward(verdict)) {
    found = co_await search.run(coordinator, false);
  }
  if (!found.is_sound()) {
    found = co_await search.regain_control(coordinator, verdict, problem.is_small);
  }
  if (found.is_sound() && (found.reason == peer::REASON_NONE || verdict.admits_shortfall())) {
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
  SoundRootSearch search(start);
  const Foresight search_ahead = [&](Coordinator& each, Verdict proposed) -> Task<Verdict> {
    const bool thorough = co_await nose_may_hide_sound_root(each, problem, start);
    Verdict found;
    if (thorough || runs_upward(proposed)) {
      found = co_await search.run(each, thorough);
    }
    if (!found.is_sound()) {
      co_await search.regain_control(each, proposed, problem.is_small);
    }
    co_return Verdict{};
  };
  Verdict verdict;
  if (problem.is_small) {
    verdict = co_await solve_in_lockstep(coordinator, problem, start);
  } else {
    verdict = co_await solve_in_long_steps(coordinator, problem, start, search_ahead);
  }
  verdict = co_await on_upper_branch(coordinator, start, std::move(verdict), problem, search);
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
