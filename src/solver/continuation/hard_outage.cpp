#include "solver/continuation/last_state.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/relaxation.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

bool is_flat_nose(const Verdict& verdict, double steep_tangent) {
  return verdict.reason == peer::REASON_COLLAPSE && verdict.furthest->top_speed() < steep_tangent;
}

/// From past a fold, Newton's method can come back onto another branch.
bool may_have_left_curve(const Verdict& verdict) {
  return verdict.is_root() && verdict.has_strayed;
}

class OutageInLongSteps {
 public:
  OutageInLongSteps(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start)
      : coordinator_(coordinator),
        problem_(problem),
        budget_(continuation::outage_exchanges - problem.handover.exchanges - 1),
        start_(std::move(start)) {}

  Task<Verdict> solve() {
    coordinator_.set_budget(budget_ - continuation::last_state_exchanges);
    Verdict verdict = co_await follow_from(start_);
    if (problem_.is_modest && problem_.handover.hard_outages <= continuation::most_searched_outages &&
        is_in_doubt(verdict)) {
      co_return co_await solve_in_lockstep(coordinator_, problem_, start_);
    }
    if (may_have_left_curve(verdict)) {
      verdict = co_await follow_from(start_, continuation::careful_share);
      verdict = verdict.has_strayed ? Verdict{} : std::move(verdict);
    }
    verdict = co_await pass_switchbacks(std::move(verdict));
    coordinator_.set_budget(budget_);
    if (verdict.reason == peer::REASON_COLLAPSE) {
      const CheckedPoint last = co_await last_state_that_holds(coordinator_, start_, verdict);
      verdict.set_last_state(last);
    }
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      verdict = co_await fall_back(coordinator_);
    }
    co_return verdict;
  }

 private:
  Task<Verdict> follow_from(CheckedPoint point, double widest_share = 1) {
    return follow_curve(
        coordinator_, std::move(point), outage_tolerance, [this](Coordinator& each) { return fall_back(each); },
        widest_share);
  }

  /// Past a fold the root may be the lower one, unless its voltages are much as they were.
  Task<Verdict> fall_back(Coordinator& coordinator) const {
    const Verdict found = co_await relax(coordinator, start_, outage_tolerance);
    co_return found.point && (found.point->sign == start_->sign || !found.point.any(&Answer::has_jumped)) ? found
                                                                                                          : Verdict{};
  }

  [[nodiscard]] bool is_in_doubt(const Verdict& verdict) const {
    if (verdict.reason != peer::REASON_COLLAPSE) {
      return verdict.reason == peer::REASON_UNDETERMINED || may_have_left_curve(verdict);
    }
    return problem_.has_series_capacitor &&
           (is_flat_nose(verdict, continuation::flat_tangent) ||
            distance_between(start_->at, verdict.furthest->at) < continuation::nose_width);
  }

  /// Where the voltages hardly move, a solution may lie just beyond the bracket of a nose.
  Task<Verdict> pass_switchbacks(Verdict verdict) {
    for (double share = 0; is_flat_nose(verdict, continuation::steep_tangent);) {
      if (verdict.furthest->at.parameter < share - continuation::margin_resolution / 4) {
        break;  // The last jump has led back to where it began.
      }
      share = std::min(1.0, verdict.furthest->nearest_parameter() + 2 * continuation::margin_accuracy);
      const Verdict past =
          co_await relax_nearby(coordinator_, verdict.furthest, share, share == 1 ? outage_tolerance : rough_tolerance);
      if (past.reason != peer::REASON_NONE) {
        break;
      }
      verdict = co_await follow_from(past.point);
    }
    // If no voltage moves at all, it is more likely a switchback that was missed.
    co_return is_flat_nose(verdict, continuation::least_believed_tangent) && verdict.folded.empty() ? Verdict{}
                                                                                                    : verdict;
  }

  Coordinator& coordinator_;
  const IslandProblem& problem_;
  int budget_;  ///< What the lanes have left, but for the exchange that concludes.
  CheckedPoint start_;
};

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  Coordinator coordinator(channel, problem.parties, key);
  coordinator.set_budget(continuation::outage_exchanges);
  const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::LAST_SOLUTION));
  if (!start) {
    co_return Verdict{};
  }
  Verdict verdict;
  if (problem.is_small) {
    verdict = co_await solve_in_lockstep(coordinator, problem, start);
  } else {
    OutageInLongSteps outage(coordinator, problem, start);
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
