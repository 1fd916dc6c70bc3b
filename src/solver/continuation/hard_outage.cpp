#include "solver/continuation/last_state.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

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
    verdict = co_await keep_to_curve(std::move(verdict), start_);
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

  /// A root that was reached by way of a fold counts only if shorter steps from the same point pass none.
  Task<Verdict> keep_to_curve(Verdict verdict, CheckedPoint from) {
    if (!may_have_left_curve(verdict)) {
      co_return verdict;
    }
    verdict = co_await follow_from(std::move(from), continuation::careful_share);
    co_return verdict.has_strayed ? Verdict{} : std::move(verdict);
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
      verdict = co_await keep_to_curve(std::move(verdict), past.point);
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

/// The curve has led to a root that is not sound, or has ended where no plant holds a voltage.
bool has_left_upper_branch(const Verdict& verdict) {
  if (verdict.is_root()) {
    return !verdict.is_sound();
  }
  const CheckedPoint& last = verdict.point ? verdict.point : verdict.furthest;
  return !last || !last.any(&Answer::holds_voltage);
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
Task<Verdict> on_upper_branch(Coordinator& coordinator, CheckedPoint start, Verdict verdict) {
  verdict = co_await with_standing(coordinator, std::move(verdict));
  if (!has_left_upper_branch(verdict)) {
    co_return verdict;
  }
  Verdict found = co_await upper_twin_of(coordinator, verdict, outage_tolerance);
  const bool is_twinless = found.standing == Standing::twinless;
  if (is_twinless) {
    verdict.standing = Standing::twinless;
  }
  if (!found.is_sound()) {
    found = co_await seek_sound_root(coordinator, std::move(start), !is_twinless);
  }
  if (found.is_sound() && (found.reason == peer::REASON_NONE || verdict.reason == peer::REASON_UNDETERMINED)) {
    co_return found;
  }
  co_return verdict.reason == peer::REASON_NONE&& verdict.standing == Standing::lower_branch ? Verdict{} : verdict;
}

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
  verdict = co_await on_upper_branch(coordinator, start, std::move(verdict));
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
