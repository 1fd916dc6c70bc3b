#include "solver/continuation/outage_curve.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"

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

/// From the last point of `way` before that share, or from `from` if that is later.
Task<CheckedPoint> state_on(Coordinator& coordinator, const Stretch& way, CheckedPoint from, double share) {
  // Where two plants hand over within the band of the limit rules, the later point has the lower share.
  const double earliest = from->at.parameter;
  double reached = earliest;
  for (const CheckedPoint& point : way.passed) {
    reached = std::max(reached, point->nearest_parameter());
    from = point->at.parameter >= earliest && reached <= share ? point : from;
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
  if (shares.size() == 1) {
    // Beside a curve that is all but vertical, halving would not come near enough to the limit.
    const auto [near, far] = std::minmax({from - shares[0], until - shares[0]},
                                         [](double a, double b) { return std::abs(a) < std::abs(b); });
    return shares[0] + std::copysign(std::sqrt(-near * far) / 2, far);
  }
  const std::size_t middle = shares.size() / 2;
  return middle == 0 ? std::midpoint(from, until) : std::midpoint(shares[middle - 1], shares[middle]);
}

/// Halfway by length, which where the curve steepens is most of the way by share.
CurvePoint halfway_between(const CurvePoint& from, const CurvePoint& to) {
  const double half_pu = distance_between(from->at, to->at) / 2;
  const double middle = std::midpoint(from->at.parameter, to->at.parameter);
  const bool steepens = to->top_speed() > 1.5 * from->top_speed();
  return steepens
             ? stride(to, Aim::back, {to->sign, half_pu, to->at.parameter, middle - to->at.parameter}, Role::planned)
             : stride(from, Aim::onward, {to->sign, continuation::longest_step, middle}, Role::planned);
}

Task<CheckedPoint> reach_halfway(Coordinator& coordinator, const CheckedPoint& from, const CheckedPoint& to) {
  const CurvePoint point = halfway_between(from.point, to.point);
  return confirm(coordinator, point, to->sign, point ? std::midpoint(point->at.parameter, to->at.parameter) : 0,
                 Role::waypoint);
}

/// Runs the jobs side by side, and gives their states up to the first that has none.
Task<std::vector<CheckedPoint>> states_of(Coordinator& coordinator, std::vector<Job<CheckedPoint>> jobs) {
  std::vector<CheckedPoint> states = co_await in_parallel(coordinator, std::move(jobs));
  states.erase(std::ranges::find_if(states, std::logical_not{}), states.end());
  co_return states;
}

class OutageCurve {
 public:
  OutageCurve(Coordinator& coordinator, Chain& chain)
      : coordinator_(coordinator), chain_(chain), lockstep_is_cheap_(!coordinator.parties()->is_large()) {}

  Task<CurveEnd> follow() {
    for (bool goes_on = true; goes_on && !has_ended() && coordinator_.has_budget();) {
      const bool is_stuck =
          failure_ && (lockstep_is_cheap_ || setbacks_ > most_setbacks || *failure_ < chain_.share() + short_share);
      if (is_stuck) {
        goes_on = co_await advance_in_lockstep();
      } else {
        co_await advance_by_plan();
      }
      if (chain_.share() < 1 && end_.beyond && (has_ended() || !goes_on) && !coordinator_.parties()->is_small()) {
        const std::optional<CurveEnd> turn = co_await review_turn(coordinator_, end_);
        end_ = turn.value_or(CurveEnd{});
        if (!turn) {
          coordinator_.ask_for_whole_jacobians();
          note_failure(chain_.share());
        }
      }
    }
    leave_out_runaway();
    co_return chain_.share() == 1 || !end_.last ? CurveEnd{chain_.end()} : end_;
  }

 private:
  [[nodiscard]] bool has_ended() const {
    if (chain_.share() == 1 || !holds(chain_.end()) || !shows_turn(chain_.end(), end_)) {
      return chain_.share() == 1;
    }
    // A nearer and more exact last state tells operators more, and a small network hardly feels the exchanges.
    return !coordinator_.parties()->is_small() ||
           (end_.share() - chain_.share() < 2 * continuation::last_state_clearance &&
            chain_.end()->length_of(0) < continuation::same_place);
  }

  /// Where the voltages rise without end at one share, a state from that stretch tells nothing of where they gave way.
  void leave_out_runaway() {
    if (chain_.passes_headroom() || !shows_turn(chain_.end(), end_) ||
        chain_.end()->top_speed() * continuation::doubtful_share < 1) {
      return;
    }
    Chain shorter = chain_;
    shorter.cut_at(end_.share() - continuation::last_state_clearance / 2);
    if (holds(shorter.end()) && shows_turn(shorter.end(), end_)) {
      chain_ = std::move(shorter);
    }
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
    Plan plan = plan_curve(chain_.end().point, until, failure_ ? (until - from) / sections_before_a_failure : 1);
    Shortcut shortcut = failure_ ? Shortcut{} : take_shortcut(plan);
    const std::vector<CheckedPoint> points =
        co_await check(coordinator_, plan, until, ends_at_turn || plan.turn.beyond);
    const std::vector<CheckedPoint> states = fit_for_chain(points, plan.waypoints.size());
    // It sets out from the state that the chain is to end with, so its turn is on the same curve.
    TurnSearch turn(states.empty() ? nullptr : (states.size() > 1 ? states.rbegin()[1] : chain_.end()).point,
                    states.empty() ? chain_.end() : states.back());
    const auto rest = std::ranges::find(points, turn.end().last.point, &CheckedPoint::point);
    turn.take_all({rest == points.end() ? points.begin() : rest + 1, points.end()});
    const bool is_borne_out = points.size() >= plan.waypoints.size();
    const bool seeks_turn = turn.end().beyond || (plan.turn.beyond && is_borne_out);
    std::vector<Job<bool>> tests{[&](Coordinator& each) {
      return chain_.extend(each, states, reach_halfway, halvings_of_a_plan + (lockstep_is_cheap_ ? 0 : 2),
                           std::move(shortcut));
    }};
    if (seeks_turn) {
      tests.emplace_back([&](Coordinator& each) { return turn.close_in(each); });
    }
    const std::vector<bool> passed = co_await in_parallel(coordinator_, std::move(tests));
    const bool has_turned = turn.end().beyond || first_beyond(points) != points.end();
    if (!passed.front() || turn.may_be_off_curve()) {
      end_ = {};
      note_failure(chain_.share());
    } else if (seeks_turn && passed.back()) {
      end_ = turn.end();
      ends_at_turn ? note_failure(chain_.share()) : failure_.reset();
    } else if (!is_borne_out) {
      end_ = {};
      note_failure(plan.waypoints[points.size()]->at.parameter);
    } else if (ends_at_turn || plan.is_lost || chain_.share() == from ||
               ((has_turned || seeks_turn) &&
                ++setbacks_ > (has_turned && lockstep_is_cheap_ ? 0 : most_setbacks / 2))) {
      note_failure(chain_.share());
    } else {
      failure_.reset();
    }
    co_return true;
  }

  /// Takes out of the plan the first waypoints that the other areas hardly feel, but for the last of those.
  Shortcut take_shortcut(Plan& plan) {
    const auto felt = std::ranges::find_if(
        plan.waypoints, [this](const CurvePoint& each) { return is_felt_elsewhere(chain_.end()->at, each->at); });
    if (felt - plan.waypoints.begin() < 2) {
      return {};
    }
    const std::vector waypoints(plan.waypoints.begin(), felt);
    plan.waypoints.erase(plan.waypoints.begin(), felt - 1);
    std::vector<Position> between;
    for (const CurvePoint& point : std::span(waypoints).first(waypoints.size() - 1)) {
      Interior& area = between.emplace_back(point->at).area.value();
      area.shrink();
      area.drop_tangent();
    }
    return {std::make_shared<Span>(*coordinator_.parties(), chain_.end(), waypoints, halfway_between),
            [this, between = std::move(between), until = waypoints.back()->at.parameter](Coordinator& each) {
              Plan again;
              for (Position position : between) {
                evaluate(position);
                again.waypoints.push_back(linearise(std::move(position), 0));
              }
              return check(each, again, until, false);
            }};
  }

  /// The plan's waypoints and the sides of its turn, as far as the other areas bear them out.
  Task<std::vector<CheckedPoint>> check(Coordinator& coordinator, const Plan& plan, double until,
                                        bool ends_before_turn) const {
    std::vector<Job<CheckedPoint>> jobs;
    const auto add = [&, sign = chain_.end()->sign](const CurvePoint& point, double latest, Role role) {
      jobs.emplace_back([=](Coordinator& each) { return confirm(each, point, sign, latest, role); });
    };
    for (const CurvePoint& point : plan.waypoints) {
      const bool is_last = point == plan.waypoints.back() && ends_before_turn;
      add(point, std::midpoint(point->at.parameter, until), is_last ? Role::last_state : Role::waypoint);
    }
    if (plan.turn.beyond) {
      add(plan.turn.last.point, 1 - continuation::doubtful_share, Role::side_of_turn);
      add(plan.turn.beyond.point, 1 - continuation::doubtful_share, Role::side_of_turn);
    }
    return states_of(coordinator, std::move(jobs));
  }

  [[nodiscard]] std::vector<CheckedPoint>::const_iterator first_beyond(const std::vector<CheckedPoint>& points) const {
    return std::ranges::find(points, -chain_.end()->sign, [](const CheckedPoint& each) { return each->sign; });
  }

  /// Of the first `most`. Corrections may have moved one behind the one before it, or up to the turn.
  [[nodiscard]] std::vector<CheckedPoint> fit_for_chain(const std::vector<CheckedPoint>& points,
                                                        std::size_t most) const {
    const auto beyond = first_beyond(points);
    double latest = 1;
    if (beyond != points.begin() && beyond != points.end()) {
      latest = bracket_between(*beyond[-1].point, *beyond->point).upper - continuation::last_state_clearance / 4;
    }
    std::vector<CheckedPoint> states;
    for (const CheckedPoint& state : std::span(points.begin(), beyond) | std::views::take(most)) {
      const double share = state->at.parameter;
      if (share <= latest && share > (states.empty() ? chain_.end() : states.back())->at.parameter) {
        states.push_back(state);
      }
    }
    return states;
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
    const StateFinder find = [&way](Coordinator& each, const CheckedPoint& from, const CheckedPoint& to) {
      return state_on(each, way, from, halfway_on(way, from->at.parameter, to->at.parameter));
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
      if (way.passed.size() > 1 && way.passed[1]->at.parameter < way.passed[0]->at.parameter &&
          chain_.end().point == way.passed[0].point) {
        chain_.cut_at(way.passed[1]->at.parameter);
      }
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

Task<CurveEnd> follow_outage_curve(Coordinator& coordinator, Chain& chain) {
  OutageCurve curve(coordinator, chain);
  co_return co_await curve.follow();
}

}  // namespace tieline::solver
