#include "solver/continuation/outage_in_lockstep.hpp"

#include <cmath>

#include "solver/continuation/lockstep.hpp"
#include "solver/continuation/switchback.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

class OutageInLockstep {
 public:
  OutageInLockstep(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start)
      : problem_(problem),
        coordinator_(coordinator),
        more_exchanges_(problem.is_small ? 0 : coordinator.exchanges() + continuation::more_lockstep_exchanges),
        start_(std::move(start)) {}

  Task<Verdict> solve() {
    const CheckedPoint released = co_await leave_vertical_start();
    Verdict verdict = co_await follow_from(released ? released : start_);
    verdict = co_await pass_switchbacks(std::move(verdict));
    verdict = co_await with_standing(coordinator_, std::move(verdict));
    if (verdict.reason == peer::REASON_COLLAPSE) {
      coordinator_.set_budget(last_exchange());
      const CheckedPoint last = co_await last_state(verdict);
      verdict.set_last_state(last);
    }
    if (verdict.reason == peer::REASON_NONE && !has_left_curve_) {
      co_return verdict;
    }
    Verdict found;
    if (problem_.is_small || verdict.reason != peer::REASON_COLLAPSE) {
      found = co_await search_beyond(verdict);
    }
    co_return better_of(verdict, found);
  }

 private:
  void allow_curve() { coordinator_.set_budget(continuation::lockstep_curve_exchanges + more_exchanges_); }
  /// But for the one that concludes.
  [[nodiscard]] int last_exchange() const { return continuation::lockstep_exchanges + more_exchanges_ - 1; }

  Task<Verdict> follow_from(CheckedPoint point) {
    allow_curve();
    return follow_in_lockstep(coordinator_, std::move(point), outage_tolerance);
  }

  /// No equation gives the voltage of a few buses with no flow between them, if their plants are at limits. The curve
  /// is vertical, and the determinant's sign is that of its rounding. This gives its end at the setpoints, or else
  /// nothing.
  Task<CheckedPoint> leave_vertical_start() {
    if (start_->top_speed() * continuation::doubtful_share < 1 || start_.any(&Answer::holds_voltage)) {
      co_return CheckedPoint{};
    }
    allow_curve();
    peer::NewtonStep step;
    step.set_releases(true);
    const CheckedPoint holding = co_await coordinator_.step_in_lockstep(start_.point, 0, step);
    if (!holding) {
      co_return holding;
    }
    const Verdict held = co_await solve_briefly(coordinator_, holding, 0, rough_tolerance);
    co_return held.point&& held.point.any(&Answer::holds_voltage) ? held.point : CheckedPoint{};
  }

  Task<CheckedPoint> last_state(const Verdict& collapse) {
    const double share =
        std::max({0.0, collapse.point->nearest_parameter(), collapse.margin - continuation::last_state_clearance});
    const Verdict held = co_await follow_in_lockstep(coordinator_, collapse.point, outage_tolerance, share);
    co_return held.furthest&& outage_tolerance.is_met_at(held.furthest, share) ? held.point : CheckedPoint{};
  }

  /// A wide jump leaves the curve. It may lead to a solution, but the noses beyond it are another curve's.
  Task<Verdict> pass_switchbacks(Verdict verdict) {
    std::optional<Verdict> end_of_curve;
    for (double share = 0; share < 1 && !verdict.is_root() && verdict.furthest && !has_run_away(verdict);) {
      if (verdict.furthest->at.parameter < share - continuation::margin_resolution / 4) {
        break;  // The last jump has led back to where it began.
      }
      allow_curve();
      const CheckedPoint past = co_await pass_in_lockstep(coordinator_, verdict, problem_.has_series_capacitor);
      if (!past) {
        // A nose counts only if the search for a way past it was not cut short.
        allow_curve();
        verdict.has_met_nose = verdict.reason == peer::REASON_COLLAPSE;
        verdict.reason = coordinator_.has_budget() ? verdict.reason : peer::REASON_UNDETERMINED;
        break;
      }
      share = past->at.parameter;
      has_passed_nose_ = true;
      if (past.any(&Answer::has_shifted) && !std::exchange(has_left_curve_, true)) {
        end_of_curve = verdict;
      }
      verdict = co_await follow_from(past);
    }
    co_return end_of_curve&& verdict.reason != peer::REASON_NONE ? *end_of_curve : verdict;
  }

  /// No search near that end of the curve is worth its exchanges.
  [[nodiscard]] static bool has_run_away(const Verdict& verdict) {
    return verdict.reason == peer::REASON_UNDETERMINED && verdict.furthest.any(&Answer::implausible);
  }

  [[nodiscard]] double rank(const Verdict& root) const {
    // Of two roots that are both unusual, the one with the low voltage is the one that has collapsed.
    const bool has_sunk = voltage_range_of(root.point->at).min < continuation::lowest_usual_vm_pu;
    const double by_voltages = rank_of(root) - (has_sunk ? continuation::sunk_root_pu : 0);
    return root.point->sign == start_->sign ? by_voltages : std::min(by_voltages, 1.0) - continuation::twin_roots_pu;
  }

  /// Where the voltages are far from usual the losses are high, and another root may well have headroom.
  [[nodiscard]] static bool is_in_doubt(const Verdict& verdict) {
    return verdict.reason == peer::REASON_UNDETERMINED || verdict.reason == peer::REASON_NONE ||
           (verdict.reason == peer::REASON_SHORTFALL && !has_usual_voltages(verdict.furthest));
  }

  [[nodiscard]] static bool has_usual_voltages(const CheckedPoint& point) {
    const auto [lowest, highest] = voltage_range_of(point->at);
    return lowest > continuation::lowest_usual_vm_pu && highest < 1 + continuation::ordinary_deviation_pu &&
           !point.any(&Answer::implausible);
  }

  /// A solution may lie on no curve from the base case, where limits work against each other. Gives the best root.
  Task<Verdict> search_beyond(const Verdict& verdict) {
    Search search{.starts = {start_},
                  .tolerance = outage_tolerance,
                  .rank = [this](const Verdict& each) { return rank(each); },
                  .drawing_exchanges = continuation::brief_drawing_exchanges};
    if (is_in_doubt(verdict)) {
      coordinator_.set_budget(last_exchange());
    } else {
      coordinator_.set_budget(std::min(coordinator_.exchanges() + continuation::search_exchanges, last_exchange()));
      coordinator_.limit_search(continuation::search_extent);
    }
    search.tries_flat_start = is_in_doubt(verdict);
    const bool is_plain_shortfall = verdict.is_root() && !has_passed_nose_ && !is_in_doubt(verdict);
    search.attempts =
        is_plain_shortfall ? (continuation::switching_attempts + 3) / 4 : continuation::switching_attempts;
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      search.drawing_exchanges = continuation::drawing_exchanges;
    }
    if (verdict.furthest && !verdict.is_root() && !has_run_away(verdict)) {
      search.starts.insert(search.starts.begin(), verdict.latest);
    }
    co_return co_await switch_between_solves(coordinator_, search);
  }

  /// Of the curve's verdict and the search's root, if it has one.
  [[nodiscard]] Verdict better_of(const Verdict& verdict, const Verdict& found) const {
    if (verdict.reason == peer::REASON_NONE) {
      return found.reason == peer::REASON_NONE && rank(found) > rank(verdict) ? found : verdict;
    }
    // A nose at the whole outage shows no collapse, and the connected state may lie just there.
    if (verdict.reason == peer::REASON_COLLAPSE && verdict.margin > 1 - continuation::doubtful_share) {
      const bool is_there = found.reason == peer::REASON_NONE &&
                            distance_between(verdict.furthest->at, found.point->at) <= continuation::longest_switchback;
      return is_there ? found : Verdict{};
    }
    if (found.reason == peer::REASON_NONE) {
      return found;
    }
    if (verdict.reason == peer::REASON_COLLAPSE && verdict.is_nose_far) {
      return {.has_met_nose = true};
    }
    // On the lower branch the losses are high, so a lack of headroom there shows nothing.
    const bool shows_shortfall = verdict.admits_shortfall() && found.is_root() && found.point->sign == start_->sign;
    return shows_shortfall ? found : verdict;
  }

  const IslandProblem& problem_;
  Coordinator& coordinator_;
  int more_exchanges_;  ///< Than the budgets of a small network.
  CheckedPoint start_;
  bool has_passed_nose_ = false;
  bool has_left_curve_ = false;  ///< By a jump so wide that the end is only one root among others.
};

}  // namespace

Task<Verdict> solve_in_lockstep(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start) {
  OutageInLockstep outage(coordinator, problem, std::move(start));
  co_return co_await outage.solve();
}

}  // namespace tieline::solver
