#include "solver/continuation/last_state.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/switchback.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

class OutageInLongSteps {
 public:
  OutageInLongSteps(Coordinator& coordinator, CheckedPoint start)
      : coordinator_(coordinator), start_(std::move(start)) {}

  Task<Verdict> solve() {
    Verdict verdict = co_await follow_from(start_);
    // Where the voltages hardly move with the outage, a nose may be a mere switchback.
    if (verdict.reason == peer::REASON_COLLAPSE && verdict.furthest->length_of(1) < 2 * continuation::flat_tangent) {
      verdict = co_await pass_switchbacks(std::move(verdict));
    }
    coordinator_.set_budget(budget_.total - 1);
    if (verdict.reason == peer::REASON_COLLAPSE) {
      const CheckedPoint last = co_await last_state_that_holds(coordinator_, start_, verdict);
      verdict.set_last_state(last);
    }
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      verdict = co_await fall_back(std::move(verdict));
    }
    co_return verdict;
  }

 private:
  Task<Verdict> follow_from(CheckedPoint point) {
    coordinator_.set_budget(budget_.continuation);
    return follow_curve(coordinator_, std::move(point), outage_tolerance,
                        [this](Coordinator& each) { return solve_from_base(each); });
  }

  /// Past a fold, the root may be the lower one.
  Task<Verdict> solve_from_base(Coordinator& coordinator) const {
    const Verdict found = co_await solve_briefly(coordinator, start_, 1, outage_tolerance);
    const bool is_before_fold = found.point && found.point->sign == start_->sign;
    co_return is_before_fold ? found : Verdict{};
  }

  Task<Verdict> pass_switchbacks(Verdict verdict) {
    for (double share = 0; share < 1 && !verdict.is_root() && verdict.furthest;) {
      if (verdict.furthest->at.parameter < share - continuation::margin_resolution / 4) {
        break;  // The last jump has led back to where it began.
      }
      const CheckedPoint past = co_await leap_past_nose(coordinator_, verdict);
      if (!past) {
        break;
      }
      share = past->at.parameter;
      verdict = co_await follow_from(past);
    }
    co_return verdict;
  }

  Task<Verdict> fall_back(Verdict verdict) {
    const Search search{.starts = {verdict.furthest ? verdict.latest : start_},
                        .tolerance = outage_tolerance,
                        .rank = [](const Verdict&) { return 1.0; }};
    const Verdict found = co_await switch_between_solves(coordinator_, search);
    // On the lower branch the losses are high, so a lack of headroom there shows nothing.
    co_return found.is_root() && (found.reason == peer::REASON_NONE || found.point->sign == start_->sign) ? found
                                                                                                          : verdict;
  }

  continuation::Budget budget_ = continuation::large_budget;
  Coordinator& coordinator_;
  CheckedPoint start_;
};

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  Coordinator coordinator(channel, problem.parties, key);
  coordinator.set_budget(continuation::large_budget.continuation);
  const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::LAST_SOLUTION));
  if (!start) {
    co_return Verdict{};
  }
  Verdict verdict;
  if (problem.is_small) {
    verdict = co_await solve_in_lockstep(coordinator, problem, start);
  } else {
    OutageInLongSteps outage(coordinator, start);
    verdict = co_await outage.solve();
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
