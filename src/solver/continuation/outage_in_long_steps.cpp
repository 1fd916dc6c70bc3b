#include "solver/continuation/outage_in_long_steps.hpp"

#include "solver/continuation/last_state.hpp"
#include "solver/continuation/outage_in_lockstep.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Most noses are bracketed in one to four exchanges. One that took more than this is contested.
constexpr int clean_nose_exchanges = 8;

/// From past a fold, Newton's method can come back onto another branch.
bool may_have_left_curve(const Verdict& verdict) {
  return verdict.is_root() && verdict.has_strayed;
}

/// An area's own fold, or a search that has stumbled, can show a nose that the island's curve does not have.
bool is_contested(const Verdict& nose) {
  return !nose.folded.empty() || nose.exchanges > clean_nose_exchanges;
}

bool is_flat(const Verdict& nose) {
  return nose.furthest->top_speed() < continuation::steep_tangent;
}

/// No state beyond the base solution has held, so the first step may just have crossed to another branch.
bool rests_on_first_step(const Verdict& nose) {
  return nose.furthest->at.parameter <= 0;
}

/// Between two check points the curve can turn back and another come on, unseen. So the owner goes the way again in
/// short steps, and has waypoints on it checked, all in one exchange.
Task<bool> may_turn_sooner(Coordinator& coordinator, CheckedPoint start, double margin) {
  Course course{.sign = start->sign,
                .longest_step = continuation::lockstep_step,
                .refactor_distance = continuation::conductor_refactor_distance};
  std::vector<Job<CheckedPoint>> checks;
  CurvePoint here = start.point;
  for (int waypoint = 1; waypoint * continuation::waypoint_share < margin - continuation::margin_accuracy; ++waypoint) {
    course.until = waypoint * continuation::waypoint_share;
    const Leg leg = trace(here, course);
    if (leg.end != Leg::arrived) {
      co_return true;
    }
    here = leg.last;
    checks.emplace_back([here](Coordinator& each) { return each.check(here->at); });
  }
  coordinator.set_budget(coordinator.exchanges() + 1);
  const std::vector<CheckedPoint> checked = co_await in_parallel(coordinator, std::move(checks));
  co_return std::ranges::any_of(checked, [&](const CheckedPoint& point) {
    return !point || point->sign != start->sign || point.any(&Answer::has_nose);
  });
}

/// Each of its exchanges has every area factored, and send its whole Jacobian.
bool can_afford_lockstep(const IslandProblem& problem, const CheckedPoint& start) {
  const Parties& parties = *problem.parties;
  int buses = start->at.area ? start->at.area->network().bus_count() : 0;
  std::size_t x_node_pairs = 0;
  for (const Parties::Party& party : parties.others) {
    buses += party.guessed_buses;
    x_node_pairs += party.x_nodes.size() * party.x_nodes.size();
  }
  return problem.is_modest ||
         (buses <= continuation::most_confirming_buses && x_node_pairs <= continuation::most_confirming_x_node_pairs);
}

/// If no voltage moves at all, a nose is more likely a switchback that was missed. One at the whole outage may as well
/// lie just past it.
bool shows_nothing(const Verdict& nose) {
  return (nose.furthest->top_speed() < continuation::least_believed_tangent && nose.folded.empty()) ||
         nose.margin > 1 - continuation::doubtful_share;
}

/// Lockstep that has decided nothing still shows how far the curve goes with no turn.
bool has_ended_at(const Verdict& undecided, double margin) {
  return undecided.furthest &&
         std::abs(undecided.furthest->nearest_parameter() - margin) <= continuation::margin_accuracy;
}

class OutageInLongSteps {
 public:
  OutageInLongSteps(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start, Foresight foresight)
      : coordinator_(coordinator), problem_(problem), start_(std::move(start)), foresight_(std::move(foresight)) {}

  Task<Verdict> solve() {
    coordinator_.set_budget(continuation::outage_exchanges - problem_.handover.exchanges);
    Verdict verdict = co_await follow_from(start_);
    if (verdict.is_root() && !verdict.has_strayed) {
      co_return verdict;
    }
    proposed_ = verdict;
    if (!problem_.confirms_every_nose() && verdict.is_root()) {
      verdict = co_await keep_to_curve(std::move(verdict), start_);
    } else if (!problem_.confirms_every_nose() && verdict.reason != peer::REASON_UNDETERMINED) {
      verdict = co_await judge_nose(std::move(verdict));
    }
    if (problem_.confirms_every_nose()) {
      verdict = co_await in_lockstep();
    }
    if (verdict.reason == peer::REASON_UNDETERMINED) {
      coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
      verdict = co_await fall_back(coordinator_);
    }
    // Otherwise it comes last, since in a large network it may use up all that the outage may spend.
    if (verdict.reason == peer::REASON_UNDETERMINED && !has_run_in_lockstep_ &&
        problem_.parties->x_count <= continuation::most_lockstep_ties) {
      verdict = co_await in_lockstep();
    }
    co_return verdict;
  }

 private:
  Task<Verdict> in_lockstep() {
    has_run_in_lockstep_ = true;
    coordinator_.ask_for_whole_jacobians();
    std::vector<Job<Verdict>> jobs{[this](Coordinator& each) { return solve_in_lockstep(each, problem_, start_); }};
    if (!proposed_.is_root()) {
      jobs.emplace_back([this](Coordinator& each) { return foresight_(each, proposed_); });
    }
    const std::function<bool(const Verdict&)> is_root = &Verdict::is_root;
    std::vector<Verdict> found = co_await in_parallel(coordinator_, std::move(jobs), is_root);
    co_return std::move(found.front());
  }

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
    co_return verdict.is_root() && !verdict.has_strayed ? std::move(verdict) : Verdict{};
  }

  /// Past a fold the root may be the lower one, unless its voltages are much as they were.
  [[nodiscard]] bool is_on_same_side(const Verdict& found) const {
    return found.point && (found.point->sign == start_->sign || !found.point.any(&Answer::has_jumped));
  }

  Task<Verdict> fall_back(Coordinator& coordinator) const {
    const Verdict found = co_await relax(coordinator, start_, outage_tolerance);
    co_return is_on_same_side(found) ? found : Verdict{};
  }

  /// Long steps that have stumbled may have passed an earlier nose, and a probe looks only forward.
  Task<Verdict> judge_nose(Verdict nose) {
    bool needs_lockstep = can_afford_lockstep(problem_, start_);
    std::optional<Verdict> held;
    if (needs_lockstep && !is_flat(nose) && !is_contested(nose) && !rests_on_first_step(nose)) {
      held = co_await with_last_state(nose);
      needs_lockstep = nose.reason == peer::REASON_COLLAPSE && !bears_out(held->point, nose.margin);
      if (!needs_lockstep) {
        needs_lockstep = co_await may_turn_sooner(coordinator_, start_, nose.margin);
      }
    }
    bool is_confirmed = true;
    if (needs_lockstep) {
      const Verdict exact = co_await in_lockstep();
      if (exact.reason != peer::REASON_UNDETERMINED) {
        co_return exact;
      }
      is_confirmed = has_ended_at(exact, nose.margin);
    }
    // The areas may drop the factors of a path that waits, and the last state should not depend on that.
    if (!held) {
      held = co_await with_last_state(nose);
    }
    const Verdict tested = co_await test_nose(std::move(nose), std::move(*held));
    co_return is_confirmed || tested.reason == peer::REASON_NONE ? tested : Verdict{};
  }

  /// A nose stands if it is steep and uncontested, or if a probe beyond it gives up by itself. A state beyond it may
  /// lead to a root. Anything else is undetermined.
  Task<Verdict> test_nose(Verdict nose, Verdict held) {
    const double share = std::min(
        1.0, is_flat(nose) ? std::max(nose.furthest->nearest_parameter(), 0.0) + 2 * continuation::margin_accuracy
                           : nose.margin + continuation::margin_accuracy);
    if (is_flat(nose) || is_contested(nose)) {
      coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
      const Verdict past = co_await probe_beyond(nose, share);
      if (past.reason == peer::REASON_NONE && past.standing != Standing::lower_branch) {
        co_return co_await root_beyond(past.point);
      }
      if (past.reason == peer::REASON_NONE || !coordinator_.has_budget()) {
        co_return Verdict{};
      }
    }
    co_return shows_nothing(nose) ? Verdict{} : held;
  }

  /// All areas step together to a share just past the margin, so that no border plays a part.
  Task<Verdict> probe_beyond(Verdict nose, double share) {
    const Tolerance tolerance = share == 1 ? outage_tolerance : rough_tolerance;
    const CheckedPoint from = nose.furthest->at.parameter > 0 ? nose.furthest : start_;
    if (!is_contested(nose)) {
      co_return co_await relax_nearby(coordinator_, from, share, tolerance);
    }
    Verdict found = co_await relax_to_any_root(coordinator_, from, share, tolerance);
    if (found.standing == Standing::lower_branch && share == 1) {
      const Verdict twin = co_await solve_from_above(coordinator_, found.point, start_, tolerance);
      co_return twin.is_sound() ? twin : found;
    }
    co_return is_on_same_side(found) ? found : Verdict{};
  }

  /// Where long steps have taken one turn for a nose, they cannot be trusted with the next.
  Task<Verdict> root_beyond(CheckedPoint past) {
    coordinator_.set_budget(coordinator_.exchanges() + continuation::outage_exchanges);
    Verdict verdict = co_await follow_from(past);
    verdict = co_await keep_to_curve(std::move(verdict), past);
    co_return verdict.reason == peer::REASON_NONE ? verdict : Verdict{};
  }

  Task<Verdict> with_last_state(Verdict verdict) {
    if (verdict.reason == peer::REASON_COLLAPSE) {
      coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
      const CheckedPoint last = co_await last_state_that_holds(coordinator_, start_, verdict);
      verdict.set_last_state(last);
    }
    co_return verdict;
  }

  Coordinator& coordinator_;
  const IslandProblem& problem_;
  CheckedPoint start_;
  Foresight foresight_;
  Verdict proposed_;  ///< By long steps.
  bool has_run_in_lockstep_ = false;
};

}  // namespace

Task<Verdict> solve_in_long_steps(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start,
                                  Foresight foresight) {
  OutageInLongSteps outage(coordinator, problem, std::move(start), std::move(foresight));
  co_return co_await outage.solve();
}

}  // namespace tieline::solver
