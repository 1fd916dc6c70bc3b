#include "solver/continuation/outage_curve.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// A plan that passes a turn has a link that no halving mends. Lockstep finds that turn sooner.
constexpr int halvings_of_a_plan = 3;
constexpr int halvings_in_lockstep = 10;
/// Where lockstep is dear, it takes over once a failure lies within this share, and goes twice as far.
constexpr double short_share = 0.03;
constexpr int most_setbacks = 8;
constexpr int sections_before_a_failure = 4;
/// Each time that lockstep stalls, or passes a place that no link does, it sets out again in steps so much shorter.
constexpr double finer_scale = 1.0 / 8;
constexpr int most_breaks = 3;
constexpr int most_stalls = 2;
/// Of the points that lockstep has passed, those that lie this far apart are offered.
constexpr double waypoint_spacing_pu = 0.04;
constexpr Tolerance waypoint_tolerance{1e-4, 1e-5};
constexpr int most_steps_alone = 80;
constexpr int most_tries_alone = 3;
constexpr double clearance_of_fold_pu = 0.003;

/// From the last point of `way` before that share, or from `from` if that is later.
Task<CheckedPoint> state_on(Coordinator& coordinator, const Stretch& way, CheckedPoint from, double share) {
  for (const CheckedPoint& point : way.passed) {
    from = point->at.parameter > from->at.parameter && point->nearest_parameter() <= share ? point : from;
  }
  const Stretch stretch = co_await follow_in_lockstep(coordinator, from, waypoint_tolerance, share);
  co_return stretch.has_arrived ? stretch.end.last : CheckedPoint{};
}

/// Between the middle two of the points that lie between those shares, if there are two. A link is surest where only
/// one plant switches, and each that does has a point, however soon the next follows.
double halfway_on(const Stretch& way, double from, double until) {
  std::vector<double> shares;
  for (const CheckedPoint& point : way.passed) {
    if (const double share = point->nearest_parameter();
        share > (shares.empty() ? from : shares.back()) && share < until) {
      shares.push_back(share);
    }
  }
  const std::size_t middle = shares.size() / 2;
  return middle == 0 ? std::midpoint(from, until) : std::midpoint(shares[middle - 1], shares[middle]);
}

/// The true fold lies a little beside that of the equivalents, so each side moves away from it along its tangent.
Position clear_of_fold(const Linearisation& side) {
  Position position = side.after(
      side.nearest_step - std::min(clearance_of_fold_pu / side.top_speed(), continuation::largest_turn_error), 1);
  position.condition->settle(position);
  if (!evaluate(position)) {
    return side.at;
  }
  position.area->refactor();
  return position;
}

/// Runs the jobs side by side, and gives their states up to the first that has none.
Task<std::vector<CheckedPoint>> states_of(Coordinator& coordinator, std::vector<Job<CheckedPoint>> jobs) {
  std::vector<CheckedPoint> states = co_await in_parallel(coordinator, std::move(jobs));
  states.erase(std::ranges::find_if(states, std::logical_not{}), states.end());
  co_return states;
}

class OutageCurve {
 public:
  OutageCurve(Coordinator& coordinator, Chain& chain, bool lockstep_is_cheap)
      : coordinator_(coordinator), chain_(chain), lockstep_is_cheap_(lockstep_is_cheap) {}

  Task<CurveEnd> follow() {
    for (bool goes_on = true; goes_on && !has_ended() && coordinator_.has_budget();) {
      const bool is_stuck =
          failure_ && (lockstep_is_cheap_ || setbacks_ > most_setbacks || *failure_ < chain_.share() + short_share);
      if (is_stuck) {
        goes_on = co_await advance_in_lockstep();
      } else {
        co_await advance_by_plan();
      }
    }
    co_return chain_.share() == 1 || !end_.last ? CurveEnd{chain_.end()} : end_;
  }

 private:
  [[nodiscard]] bool has_ended() const {
    if (chain_.share() == 1 || !holds(chain_.end()) || !shows_turn(chain_.end(), end_)) {
      return chain_.share() == 1;
    }
    // A nearer last state tells operators more, and a small network hardly feels the exchanges.
    const bool is_small =
        lockstep_is_cheap_ && coordinator_.parties()->own_active_buses <= continuation::small_area_buses;
    return !is_small || end_.share() - chain_.share() < 2 * continuation::last_state_clearance;
  }

  void note_failure(double share) {
    failure_ = share;
    ++setbacks_;
  }

  Task<bool> advance_by_plan() {
    const bool ends_at_turn = end_.has_turn();
    double until = failure_.value_or(1);
    if (ends_at_turn) {
      until = std::max(0.0, end_.share() - 1.5 * continuation::last_state_clearance);
      chain_.cut_at(until - continuation::last_state_clearance);
    }
    const double from = chain_.share();
    const Plan plan = plan_curve(chain_.end().point, until, failure_ ? (until - from) / sections_before_a_failure : 1);
    std::vector<Job<CheckedPoint>> jobs;
    for (const CurvePoint& waypoint : plan.waypoints) {
      const bool is_last = waypoint == plan.waypoints.back() && (plan.meets_turn || ends_at_turn);
      jobs.emplace_back([waypoint, is_last](Coordinator& each) { return reach_waypoint(each, waypoint, is_last); });
    }
    const std::vector<CheckedPoint> states = co_await states_of(coordinator_, std::move(jobs));
    const bool is_borne_out = states.size() == plan.waypoints.size();
    const CheckedPoint last = states.empty() ? chain_.end() : states.back();
    std::vector<Job<bool>> tests{
        [&](Coordinator& each) { return chain_.extend(each, states, reach_halfway, halvings_of_a_plan); }};
    if (is_borne_out && (plan.meets_turn || ends_at_turn)) {
      tests.emplace_back([&](Coordinator& each) { return seek_turn_alone(each, last); });
    }
    const std::vector<bool> passed = co_await in_parallel(coordinator_, std::move(tests));
    if (!passed.front()) {
      end_ = {};
      note_failure(chain_.share());
    } else if (!is_borne_out) {
      end_ = {};
      note_failure(plan.waypoints[states.size()]->at.parameter);
    } else if (ends_at_turn || !passed.back() || plan.is_lost || (chain_.share() == from && !end_.has_turn())) {
      note_failure(chain_.share());
    } else if (failure_ <= chain_.share()) {
      failure_.reset();
    }
    co_return true;
  }

  /// The owner goes from limit to limit against the equivalents, and has both sides of the turn checked. False
  /// unless that shows a turn, or that there is none.
  Task<bool> seek_turn_alone(Coordinator& coordinator, CheckedPoint from) {
    const double until = std::min(1.0, from->at.parameter + 2 * continuation::margin_accuracy);
    const int sign = from->sign;
    end_ = {};
    for (int tries = 0; tries < most_tries_alone && !end_.has_turn(); ++tries) {
      Coordinator alone = coordinator.alone(most_steps_alone);
      const Stretch stretch = co_await follow_in_lockstep(alone, from, rough_tolerance, until);
      if (!stretch.end.beyond) {
        co_return stretch.has_arrived&& tries == 0;
      }
      std::vector<Job<CheckedPoint>> jobs;
      for (const CheckedPoint& side : {stretch.end.last, stretch.end.beyond}) {
        jobs.emplace_back([at = stretch.end.is_at_limit ? side->at : clear_of_fold(*side.point)](Coordinator& each) {
          return each.check(at);
        });
      }
      const std::vector<CheckedPoint> sides = co_await states_of(coordinator, std::move(jobs));
      if (sides.size() < 2 || sides[0]->sign != sign || sides[1]->sign == sign) {
        break;
      }
      // With more mismatch, the plants beside a tie may stand at other limits than they do on the curve.
      const CurveEnd turn{sides[0], sides[1], stretch.end.is_at_limit};
      if (sides[1].mismatch_pu() < continuation::held_mismatch_pu && turn.error() < continuation::largest_turn_error) {
        end_ = turn;
      }
      from = sides[0];
    }
    co_return end_.has_turn();
  }

  /// False if there is no way on.
  Task<bool> advance_in_lockstep() {
    const double until = lockstep_is_cheap_ ? 1 : std::min(1.0, chain_.share() + 2 * short_share);
    const Stretch way = co_await follow_in_lockstep(coordinator_, chain_.end(), outage_tolerance, until, scale_);
    // A root that no chain reaches may still be the answer.
    if (way.end.has_turn() || !end_.last || !outage_tolerance.is_met_at(end_.last)) {
      end_ = way.end;
    }
    // Just before a turn, Newton's method would be slow.
    const double goal = way.has_arrived ? until : way.end.share() - continuation::last_state_clearance;
    if (way.end.has_turn() && (chain_.share() > goal || !holds(chain_.end()))) {
      chain_.cut_at(goal - continuation::same_place);
    }
    const StateFinder find = [&way](Coordinator& each, const CheckedPoint& from, double until) {
      return state_on(each, way, from, halfway_on(way, from->at.parameter, until));
    };
    std::vector<Job<CheckedPoint>> jobs;
    for (const double share : waypoints_on(way, goal)) {
      jobs.emplace_back([&, share](Coordinator& each) { return state_on(each, way, chain_.end(), share); });
    }
    std::vector<CheckedPoint> states = co_await in_parallel(coordinator_, std::move(jobs));
    std::erase_if(states, std::logical_not{});
    if (way.has_arrived) {
      states.push_back(way.end.last);
    }
    const bool is_linked = co_await chain_.extend(coordinator_, std::move(states), find, halvings_in_lockstep);
    const bool has_stalled = !way.has_arrived && !has_ended();
    if (!is_linked || has_stalled) {
      // The plants of a rough state may stand at the wrong limits, and then no step leads on from it.
      chain_.cut_at(way.passed.size() == 1 ? std::nextafter(chain_.share(), 0.0) : 1);
      coordinator_.ask_for_whole_jacobians();
      scale_ *= finer_scale;
      note_failure(chain_.share());
      co_return ++breaks_ < (is_linked ? most_stalls : most_breaks);
    }
    failure_.reset();
    end_ = way.has_arrived ? CurveEnd{} : end_;
    co_return true;
  }

  /// The shares at which the chain is offered states. The root of a way that has arrived is one already.
  [[nodiscard]] std::vector<double> waypoints_on(const Stretch& way, double goal) const {
    std::vector<double> shares;
    CheckedPoint last = chain_.end();
    for (const CheckedPoint& point : way.passed) {
      const double share = point->nearest_parameter();
      if (share > last->nearest_parameter() && share < goal - continuation::last_state_clearance &&
          distance_between(last->at, point->at) > waypoint_spacing_pu) {
        shares.push_back(share);
        last = point;
      }
    }
    if (!way.has_arrived && goal > chain_.share()) {
      shares.push_back(goal);
    }
    return shares;
  }

  Coordinator& coordinator_;
  Chain& chain_;
  bool lockstep_is_cheap_;
  CurveEnd end_;
  std::optional<double> failure_;  ///< The share at which a plan has failed, unless lockstep has got further since.
  int setbacks_ = 0;
  int breaks_ = 0;
  double scale_ = 1;  ///< Of the steps in lockstep.
};

}  // namespace

Task<CurveEnd> follow_outage_curve(Coordinator& coordinator, Chain& chain, bool lockstep_is_cheap) {
  OutageCurve curve(coordinator, chain, lockstep_is_cheap);
  co_return co_await curve.follow();
}

}  // namespace tieline::solver
