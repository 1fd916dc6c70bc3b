#include <cmath>

#include "solver/constants.hpp"
#include "solver/continuation/last_state.hpp"
#include "solver/continuation/lockstep.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/switchback.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

using Start = peer::PathStart;

constexpr Tolerance outage_tolerance{continuation::outage_tie_tolerance_pu, continuation::last_boundary_step};

class HardOutage {
 public:
  HardOutage(Channel& channel, const IslandProblem& problem, OutageKey key)
      : problem_(problem),
        budget_(problem.is_small ? continuation::small_budget : continuation::large_budget),
        searches_(problem.is_small &&
                  (problem.has_series_capacitor || problem.hard_outages <= continuation::most_searched_outages)),
        coordinator_(channel, problem.parties, key) {}

  Task<Verdict> solve() {
    coordinator_.set_budget(budget_.continuation);
    start_ = co_await coordinator_.begin(problem_.start(Start::LAST_SOLUTION));
    if (!start_) {
      co_return Verdict{};
    }
    Verdict verdict = co_await follow_from(start_);
    // Where the voltages hardly move with the outage, a nose may be a mere switchback.
    if (problem_.is_small ||
        (verdict.reason == peer::REASON_COLLAPSE && verdict.furthest->length_of(1) < 2 * continuation::flat_tangent)) {
      verdict = co_await pass_switchbacks(std::move(verdict));
    }
    if (verdict.reason == peer::REASON_COLLAPSE) {
      coordinator_.set_budget(budget_.total - 1);
      verdict.point = co_await last_state(verdict);
      verdict.reason = verdict.point ? verdict.reason : peer::REASON_UNDETERMINED;
    }
    if (verdict.reason != peer::REASON_NONE && (problem_.is_small || verdict.reason == peer::REASON_UNDETERMINED)) {
      verdict = co_await search_beyond(std::move(verdict));
    }
    if (verdict.reason != peer::REASON_NONE && verdict.reason != peer::REASON_COLLAPSE) {
      co_return verdict;
    }
    if (!verdict.is_concluded()) {
      verdict.point = co_await coordinator_.conclude(verdict.point);
    }
    co_return has_concluded(verdict, outage_tolerance) ? verdict : Verdict{};
  }

 private:
  Task<Verdict> follow_from(CheckedPoint point) {
    coordinator_.set_budget(budget_.continuation);
    return problem_.is_small ? follow_in_lockstep(coordinator_, std::move(point), outage_tolerance)
                             : follow_curve(coordinator_, std::move(point), outage_tolerance,
                                            [this](Coordinator& each) { return solve_from_base(each); });
  }

  /// Past a fold, the root may be the lower one.
  Task<Verdict> solve_from_base(Coordinator& coordinator) const {
    const Verdict found = co_await solve_briefly(coordinator, start_, 1, outage_tolerance);
    const bool is_before_fold = found.point && found.point->sign == start_->sign;
    co_return is_before_fold ? found : Verdict{};
  }

  /// A margin claims little more than that state shows.
  Task<CheckedPoint> last_state(Verdict& collapse) {
    CheckedPoint last;
    if (problem_.is_small) {
      const double share =
          std::max({0.0, collapse.point->nearest_parameter(), collapse.margin - continuation::last_state_clearance});
      const Verdict held = co_await follow_in_lockstep(coordinator_, collapse.point, outage_tolerance, share);
      last = held.furthest && outage_tolerance.is_met_at(held.furthest, share) ? held.point : CheckedPoint{};
    } else {
      last = co_await last_state_that_holds(coordinator_, start_, collapse);
    }
    if (last) {
      collapse.margin = std::min(collapse.margin, std::max(last->at.parameter, 0.0) + continuation::margin_accuracy);
    }
    co_return last;
  }

  Task<Verdict> pass_switchbacks(Verdict verdict) {
    for (double share = 0; share < 1 && !verdict.is_root() && verdict.furthest;) {
      if (verdict.furthest->at.parameter < share - continuation::margin_resolution / 4) {
        break;  // The last jump has led back to where it began.
      }
      coordinator_.set_budget(budget_.continuation);
      CheckedPoint past;
      if (problem_.is_small) {
        past = co_await pass_in_lockstep(coordinator_, verdict, problem_.has_series_capacitor);
      } else {
        past = co_await leap_past_nose(coordinator_, verdict);
      }
      if (!past) {
        break;
      }
      share = past->at.parameter;
      has_passed_nose_ = true;
      verdict = co_await follow_from(past);
    }
    co_return verdict;
  }

  [[nodiscard]] double rank(const Verdict& root) const {
    // Of two roots that are both unusual, the one with the low voltage is the one that has collapsed.
    const bool has_sunk = voltage_range_of(root.point->at).min < continuation::lowest_usual_vm_pu;
    const double by_voltages = rank_of(root, true) - (has_sunk ? continuation::sunk_root_pu : 0);
    return root.point->sign == start_->sign ? by_voltages : std::min(by_voltages, 1.0) - continuation::twin_roots_pu;
  }

  /// A solution may lie beyond a nose, where limits work against each other.
  Task<Verdict> search_beyond(Verdict verdict) {
    Search search{.starts = {start_},
                  .tolerance = outage_tolerance,
                  .rank = [this](const Verdict& each) { return rank(each); },
                  .effort = Search::brief,
                  .drawing_exchanges = continuation::brief_drawing_exchanges};
    Verdict found;
    if (!searches_ && verdict.reason != peer::REASON_UNDETERMINED) {
      if (problem_.hard_outages > continuation::most_briefly_searched_outages &&
          verdict.reason == peer::REASON_COLLAPSE) {
        co_return verdict;
      }
      coordinator_.set_budget(
          std::min(coordinator_.exchanges() + continuation::brief_search_exchanges, budget_.total - 1));
      found = co_await switch_between_solves(coordinator_, search);
      if (found.reason != peer::REASON_NONE) {
        co_return verdict;
      }
    }
    // A brief attempt may have found the lower of two roots.
    if (!found.is_root() || rank(found) < 1) {
      coordinator_.set_budget(budget_.total - 1);
      search.effort = Search::usual;
      search.attempts =
          verdict.is_root() && !has_passed_nose_ ? (budget_.switching_attempts + 3) / 4 : budget_.switching_attempts;
      if (verdict.reason == peer::REASON_UNDETERMINED) {
        search.drawing_exchanges = problem_.is_small ? continuation::drawing_exchanges : 0;
      }
      if (verdict.furthest && !verdict.is_root()) {
        search.starts.insert(search.starts.begin(), verdict.latest);
      }
      Verdict other = co_await switch_between_solves(coordinator_, search);
      found = other.is_root() && (!found.is_root() || rank(other) > rank(found)) ? std::move(other) : std::move(found);
    }
    // On the lower branch the losses are high, so a lack of headroom there shows nothing.
    const bool is_better =
        found.is_root() && (found.reason == peer::REASON_NONE ||
                            (verdict.reason == peer::REASON_UNDETERMINED && found.point->sign == start_->sign));
    co_return is_better ? found : verdict;
  }

  const IslandProblem& problem_;
  continuation::Budget budget_;
  bool searches_;  ///< Only a small network can afford it.
  Coordinator coordinator_;
  CheckedPoint start_;
  bool has_passed_nose_ = false;
};

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  HardOutage outage(channel, problem, key);
  co_return co_await outage.solve();
}

}  // namespace tieline::solver
