#include "solver/continuation/last_state.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/pocket.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Most noses are bracketed in one to four exchanges. One that took more than this is probed.
constexpr int clean_nose_exchanges = 8;
/// An outage that still meets noses after this many is given up.
constexpr int probing_exchanges = 100;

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
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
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
  [[nodiscard]] bool is_on_same_side(const Verdict& found) const {
    return found.point && (found.point->sign == start_->sign || !found.point.any(&Answer::has_jumped));
  }

  Task<Verdict> fall_back(Coordinator& coordinator) const {
    const Verdict found = co_await relax(coordinator, start_, outage_tolerance);
    co_return is_on_same_side(found) ? found : Verdict{};
  }

  [[nodiscard]] bool is_in_doubt(const Verdict& verdict) const {
    if (verdict.reason != peer::REASON_COLLAPSE) {
      return verdict.reason == peer::REASON_UNDETERMINED || may_have_left_curve(verdict);
    }
    return problem_.has_series_capacitor &&
           (is_flat_nose(verdict, continuation::flat_tangent) ||
            distance_between(start_->at, verdict.furthest->at) < continuation::nose_width);
  }

  /// An area's own fold, or a search that has stumbled, can show a nose that the island's curve does not have.
  [[nodiscard]] static bool is_contested(const Verdict& verdict) {
    return verdict.reason == peer::REASON_COLLAPSE &&
           (!verdict.folded.empty() || verdict.exchanges > clean_nose_exchanges);
  }

  /// Where the voltages hardly move, a nose may be a switchback. A modest network can afford to probe every one.
  [[nodiscard]] bool may_be_passed(const Verdict& verdict) const {
    return is_contested(verdict) || is_flat_nose(verdict, continuation::steep_tangent) ||
           (verdict.reason == peer::REASON_COLLAPSE && problem_.is_modest);
  }

  /// All areas step together to a share just past the margin, so that no border plays a part.
  Task<Verdict> probe_beyond(Verdict nose, double share) {
    const Tolerance tolerance = share == 1 ? outage_tolerance : rough_tolerance;
    coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
    const CheckedPoint from = nose.furthest->at.parameter > 0 ? nose.furthest : start_;
    if (!is_contested(nose) && !(problem_.is_modest && problem_.has_series_capacitor)) {
      co_return co_await relax_nearby(coordinator_, from, share, tolerance);
    }
    Verdict found = co_await relax_to_any_root(coordinator_, from, share, tolerance);
    if (found.standing == Standing::lower_branch) {
      const Verdict twin = co_await upper_twin_of(coordinator_, found, tolerance);
      co_return twin.is_sound() ? twin : found;
    }
    co_return is_on_same_side(found) ? found : Verdict{};
  }

  /// A nose counts only if a whole search has found no state just beyond it.
  Task<Verdict> pass_switchbacks(Verdict verdict) {
    bool has_jumped = false;
    for (double share = 0; may_be_passed(verdict);) {
      if (share > 0 && verdict.furthest->at.parameter < share - continuation::margin_resolution / 4) {
        co_return Verdict{};  // The curve has led back from a state that the last probe found.
      }
      if (coordinator_.exchanges() > probing_exchanges) {
        co_return Verdict{};
      }
      const bool is_flat = is_flat_nose(verdict, continuation::steep_tangent);
      share = std::min(
          1.0, is_flat ? std::max(verdict.furthest->nearest_parameter(), 0.0) + 2 * continuation::margin_accuracy
                       : verdict.margin + continuation::margin_accuracy);
      // The areas may drop the factors of a path that waits, and the last state should not depend on that.
      const Verdict held = co_await with_last_state(verdict);
      const Verdict past = co_await probe_beyond(verdict, share);
      if (past.standing == Standing::lower_branch) {
        co_return Verdict{};  // It has a twin, so the nose is not the last.
      }
      if (past.reason != peer::REASON_NONE) {
        const bool lacks_bytes = !coordinator_.has_budget() && coordinator_.exchanges() < coordinator_.budget();
        co_return lacks_bytes || shows_nothing(verdict, has_jumped) ? Verdict{} : held;
      }
      has_jumped = has_jumped || past.point.any(&Answer::has_jumped);
      coordinator_.set_budget(coordinator_.exchanges() + continuation::outage_exchanges);
      verdict = co_await follow_from(past.point);
      verdict = co_await keep_to_curve(std::move(verdict), past.point);
    }
    if (shows_nothing(verdict, has_jumped)) {
      co_return Verdict{};
    }
    co_return co_await with_last_state(std::move(verdict));
  }

  /// If no voltage moves at all, a nose is more likely a switchback that was missed. One beyond a jump may be another
  /// curve's, and one at the whole outage may as well lie just past it.
  [[nodiscard]] static bool shows_nothing(const Verdict& verdict, bool has_jumped) {
    return verdict.reason == peer::REASON_COLLAPSE &&
           ((is_flat_nose(verdict, continuation::least_believed_tangent) && verdict.folded.empty()) || has_jumped ||
            verdict.margin > 1 - continuation::doubtful_share);
  }

  Task<Verdict> with_last_state(Verdict verdict) {
    if (verdict.reason == peer::REASON_COLLAPSE) {
      coordinator_.set_budget(std::max(budget_, coordinator_.exchanges() + continuation::last_state_exchanges));
      const CheckedPoint last = co_await last_state_that_holds(coordinator_, start_, verdict);
      verdict.set_last_state(last);
    }
    co_return verdict;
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
Task<Verdict> on_upper_branch(Coordinator& coordinator, CheckedPoint start, Verdict verdict, bool is_small) {
  verdict = co_await with_standing(coordinator, std::move(verdict));
  if (verdict.is_sound()) {
    co_return verdict;
  }
  Verdict found;
  if (has_left_upper_branch(verdict)) {
    found = co_await upper_twin_of(coordinator, verdict, outage_tolerance);
    const bool is_twinless = found.standing == Standing::twinless;
    if (is_twinless) {
      verdict.standing = Standing::twinless;
    }
    if (!found.is_sound()) {
      found = co_await seek_sound_root(coordinator, start, !is_twinless);
    }
  }
  // Long steps check no point just where the last plant reaches its limit.
  const bool may_lose_control =
      !is_small && !verdict.is_root() && rests_on_few_plants(verdict.furthest ? verdict.furthest : start);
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
  verdict = co_await with_standing(coordinator, std::move(verdict));
  if (!problem.is_modest && is_twinless_pocket(verdict)) {
    verdict.standing = Standing::twinless;
  } else {
    verdict = co_await on_upper_branch(coordinator, start, std::move(verdict), problem.is_small);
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
