#include "solver/continuation/hard_outage.hpp"

#include <numeric>

#include "solver/continuation/off_curve.hpp"
#include "solver/continuation/outage_curve.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

/// No equation gives the voltage of a few buses with no flow between them, if their plants are at limits. The curve is
/// vertical, and the determinant's sign is that of its rounding. This gives its end at the setpoints, or else `start`.
Task<CheckedPoint> leave_vertical_start(Coordinator& coordinator, CheckedPoint start) {
  if (start->top_speed() * continuation::doubtful_share < 1 || start.any(&peer::PathAnswer::holds_voltage)) {
    co_return start;
  }
  peer::NewtonStep step;
  step.set_releases(true);
  const CheckedPoint holding = co_await coordinator.step_in_lockstep(start.point, 0, step);
  if (!holding) {
    co_return start;
  }
  const Candidate held = co_await solve_briefly(coordinator, holding, 0, outage_tolerance);
  co_return held.point&& held.point.any(&peer::PathAnswer::holds_voltage) ? held.point : start;
}

/// Nearly every verdict needs the start's branch, and that test needs nothing of the curve.
Task<CurveEnd> follow_and_test_start(Coordinator& coordinator, ClosingCheck& check, Chain& chain) {
  const Job<CurveEnd> follow = [&](Coordinator& each) { return follow_outage_curve(each, chain); };
  const Job<CurveEnd> test = [&](Coordinator& each) -> Task<CurveEnd> {
    co_await check.starts_on_upper_branch(each);
    co_return CurveEnd{};
  };
  std::vector jobs{follow, test};
  const std::vector<CurveEnd> ends = co_await in_parallel(coordinator, std::move(jobs));
  co_return ends.front();
}

/// Lockstep can lose a curve that is unbroken. If links lead to that state and on to a root, the chain takes them.
Task<bool> mend(const Coordinator& coordinator, Chain& lost, CheckedPoint state) {
  constexpr int most_halvings = 14;  // Enough to pass two plants that hand over at one share.
  const StateFinder find = [](Coordinator& each, CheckedPoint from, CheckedPoint to,
                              bool /*was_cut*/) -> Task<std::vector<CheckedPoint>> {
    const double share = std::midpoint(from->at.parameter, to->at.parameter);
    Candidate found = co_await solve_briefly(each, to, share, outage_tolerance);
    if (!found.point) {
      found = co_await solve_briefly(each, from, share, outage_tolerance);
    }
    co_return std::vector(1, found.point);
  };
  Chain chain = lost;
  chain.cut_rough();
  Coordinator apart = coordinator.for_an_extra(continuation::curve_exchanges / 2);
  std::vector<CheckedPoint> states{std::move(state)};
  // The rough states still show where the curve runs. Halving alone could leave it for another that passes close by.
  if (lost.share() > chain.share() + continuation::margin_accuracy) {
    const double share = lost.share() - continuation::last_state_clearance;
    if (const Candidate found = co_await solve_briefly(apart, lost.end(), share, outage_tolerance); found.point) {
      states.insert(states.begin(), found.point);
    }
  }
  const bool is_linked = co_await chain.extend(apart, std::move(states), find, most_halvings);
  if (is_linked) {
    co_await follow_outage_curve(apart, chain);
  }
  if (outage_tolerance.is_met_at(chain.end()) && !apart.was_cut_short()) {
    lost = std::move(chain);
  }
  co_return true;
}

Task<Verdict> search_and_decide(Coordinator& coordinator, const IslandProblem& problem) {
  coordinator.set_budget(continuation::curve_exchanges);
  const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::LAST_SOLUTION));
  if (!start) {
    co_return Verdict();
  }
  // No link leads along a vertical curve, so what lies beyond it is only a search.
  const CheckedPoint released = co_await leave_vertical_start(coordinator, start);
  Chain beyond_leap(released);
  ClosingCheck check(start);
  Chain& chain = released.point == start.point ? check.chain() : beyond_leap;
  CurveEnd end = co_await follow_and_test_start(coordinator, check, chain);
  const Candidate own = co_await check.root_of_chain(coordinator);
  // Only part of the outage is asked for once another island has collapsed. Its margin is the first turn in any.
  if (start->at.area.value().problem().scope.has_share() && shows_turn(chain.end(), end)) {
    co_return co_await check.decide(coordinator, end, {});
  }
  Candidate other;
  CheckedPoint past_handover;
  if (!own.is_root() && outage_tolerance.is_met_at(end.last)) {
    other = co_await with_standing(coordinator, candidate_at_root(end.last));
  }
  if (!is_solution(own) && !is_solution(other)) {
    const bool starts_upper = co_await check.starts_on_upper_branch(coordinator);
    const FoundOffCurve found = co_await search_off_curve(coordinator, chain, end, starts_upper);
    other = found.best.point ? found.best : other;
    if (!is_solution(other) && found.leaves_doubt) {
      co_return Verdict();
    }
    past_handover = found.past_handover;
  }
  if (past_handover) {
    end = CurveEnd{end.last};
  }
  const bool is_lost = !end.has_turn() && !own.is_root() && released.point == start.point;
  if (is_lost && is_solution(other)) {
    co_await mend(coordinator, chain, past_handover ? past_handover : other.point);
  }
  co_return co_await check.decide(coordinator, end, std::move(other));
}

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  Coordinator coordinator(channel, problem.parties, key, problem.handover.most_work);
  coordinator.heed(problem.handover.cancellation, CancellationLevel::ends_hard_outages,
                   CancellationLevel::ends_searches);
  Verdict verdict = co_await search_and_decide(coordinator, problem);
  co_return coordinator.was_hurried() ? Verdict::hurried() : std::move(verdict);
}

}  // namespace tieline::solver
