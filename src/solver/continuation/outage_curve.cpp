#include "solver/continuation/outage_curve.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "solver/continuation/alone.hpp"
#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/focus.hpp"
#include "solver/continuation/fold.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"
#include "solver/continuation/waypoints.hpp"

namespace tieline::solver {
namespace {

/// A plan that passes a turn has a link that no halving mends. Lockstep finds that turn sooner.
constexpr int halvings_of_a_plan = 3;
constexpr int halvings_in_lockstep = 10;
/// Where lockstep is dear, it takes over once a failure lies within this share, and goes twice as far.
constexpr double short_share = 0.03;
/// A state whose tangent is steeper may lie too near a nose for a link.
constexpr double steepest_link = 2;
constexpr int most_setbacks = 8;
constexpr int most_replannings = 2;
/// To other areas' folds.
constexpr int most_approaches = 2;
/// So many plans may follow each other before their links are tested, which then share their exchanges.
constexpr int most_legs = 6;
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

/// Each cut takes two exchanges. Where those are dear, a way that has failed twice is cut in four at once.
Task<std::vector<CheckedPoint>> reach_between(Coordinator& coordinator, CheckedPoint from, CheckedPoint to,
                                              bool was_cut) {
  std::vector<CurvePoint> points{halfway_between(from.point, to.point), to.point};
  const auto leads_on = [&](const CurvePoint& point) {
    return point && point->sign == to->sign && point->at.parameter > from->at.parameter &&
           point->at.parameter < to->at.parameter;
  };
  if (was_cut && coordinator.avoids_lockstep() && leads_on(points[0])) {
    points = {halfway_between(from.point, points[0]), points[0], halfway_between(points[0], to.point), to.point};
  }
  std::erase(points, nullptr);
  std::vector<Job<CheckedPoint>> jobs;
  for (std::size_t index = 0; index + 1 < points.size(); ++index) {
    const double latest = std::midpoint(points[index]->at.parameter, points[index + 1]->at.parameter);
    jobs.emplace_back([&, index, latest](Coordinator& each) {
      return confirm(each, points[index], to->sign, latest, Role::waypoint);
    });
  }
  std::vector<CheckedPoint> states = co_await in_parallel(coordinator, std::move(jobs));
  // One that ends past a turn shows that the way passes it.
  if (coordinator.avoids_lockstep() &&
      std::ranges::any_of(states, [&](const CheckedPoint& each) { return each && each->sign != to->sign; })) {
    states.clear();
  }
  co_return states;
}

class OutageCurve {
 public:
  OutageCurve(Coordinator& coordinator, Chain& chain)
      : coordinator_(coordinator), chain_(chain), focus_(chain.start().point) {}

  Task<CurveEnd> follow() {
    for (bool goes_on = true; goes_on && !has_ended() && coordinator_.has_budget();) {
      const bool is_stuck =
          failure_ && (lockstep_is_cheap() || setbacks_ > most_setbacks || *failure_ < chain_.share() + short_share);
      if (is_stuck && !works_alone()) {
        goes_on = co_await advance_in_lockstep();
      } else if (is_stuck) {
        co_await advance_in_own_lockstep();
      } else {
        co_await advance_by_plan();
      }
      if (chain_.share() < 1 && end_.beyond && !is_alone(end_.beyond) && (has_ended() || !goes_on) &&
          !coordinator_.parties()->is_small()) {
        const std::optional<CurveEnd> turn = co_await review_turn(coordinator_, chain_.end(), end_);
        end_ = turn.value_or(CurveEnd{});
        if (!turn) {
          coordinator_.ask_for_exact_jacobians();
          note_failure(chain_.share());
          alone_from_ = chain_.share() + short_share;
        }
      }
    }
    leave_out_runaway();
    co_return chain_.share() == 1 || !end_.last ? CurveEnd{chain_.end()} : end_;
  }

 private:
  [[nodiscard]] bool lockstep_is_cheap() const { return !coordinator_.avoids_lockstep(); }

  /// Not again where the other areas have just failed to bear it out.
  [[nodiscard]] bool works_alone() const {
    return !lockstep_is_cheap() && chain_.share() >= alone_from_ && !chain_.end().others().empty();
  }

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

  /// Where no link or step leads on from a rough state, a large island goes back to its last exact one.
  bool starts_over_with_care() {
    if (lockstep_is_cheap() || is_alone(chain_.end()) || !coordinator_.take_care() || !chain_.cut_rough()) {
      return false;
    }
    end_ = {};
    failure_.reset();
    return true;
  }

  Task<bool> advance_by_plan() {
    const bool ends_at_turn = end_.has_turn();
    double until = failure_.value_or(std::exchange(goal_, {}).value_or(1));
    if (ends_at_turn) {
      until = std::max(0.0, end_.share() - 1.5 * continuation::last_state_clearance);
      chain_.cut_at(until - continuation::last_state_clearance);
    }
    const double widest_share = failure_ ? (until - chain_.share()) / sections_before_a_failure : 1;
    return offer(focus_.plan(chain_.end().point, until, widest_share), until);
  }

  /// The owner goes from limit to limit against the equivalents, and the states of that chain are its plan.
  Task<bool> advance_in_own_lockstep() {
    const CheckedPoint from = chain_.end();
    Coordinator apart = coordinator_;
    Chain own(alone({focus_.near(from.point), from.own}));
    OutageCurve curve(apart, own);
    for (bool goes_on = true; goes_on && own.states().size() == 1 && !curve.has_ended() && apart.has_budget();) {
      goes_on = co_await curve.advance_in_lockstep();
    }
    Plan plan{.turn = curve.has_ended() && own.share() < 1 ? curve.end_ : CurveEnd{}, .from = own.start().point};
    for (const CheckedPoint& state : own.states().subspan(1)) {
      plan.waypoints.push_back(with_condition(state.point, from->at.condition));
    }
    if (!is_felt_elsewhere(from->at, own.end()->at) &&
        (plan.turn.has_turn() ? is_quiet(*own.end().point, plan.turn) : !plan.waypoints.empty())) {
      end_ = {};
      co_await offer(std::move(plan), 1);
    }
    if (failure_ || chain_.end().point == from.point) {
      alone_from_ = chain_.share() + short_share;
    }
    co_return true;
  }

  /// What the other areas have made of some plans in a row.
  struct Offer {
    std::vector<CheckedPoint> states;
    std::vector<CheckedPoint> points;  ///< Of the last plan: its waypoints and the sides of its turn.
    CurveEnd quiet_turn;               ///< If it has one instead.
    bool is_borne_out = false;         ///< Each of its waypoints has a point.
    bool expects_turn = false;         ///< The last points have come so near to one that they are no states.
    std::optional<Fold> fold;          ///< If the states end before one. The points then tell nothing.
  };

  /// What lies beyond the states of an offer.
  struct Sequel {
    bool is_sought = false;
    bool has_turned = false;
    bool may_be_off_curve = false;
    CurveEnd turn;  ///< If it has been found.
  };

  /// Leaves the last plan in `plan`.
  Task<Offer> check_legs(Plan& plan, double until) {
    Offer offer;
    for (int legs = 1;; ++legs) {
      const CheckedPoint from = offer.states.empty() ? chain_.end() : offer.states.back();
      const bool ends_before_turn = end_.has_turn() || plan.turn.beyond;
      if (works_alone() && is_quiet(*(plan.waypoints.empty() ? plan.from : plan.waypoints.back()), plan.turn)) {
        offer.quiet_turn = std::exchange(plan.turn, {});
      }
      CheckedPlan checked = co_await check_plan(coordinator_, plan, from->sign, until, ends_before_turn);
      offer.points = std::move(checked.points);
      offer.is_borne_out = offer.points.size() >= plan.waypoints.size();
      std::vector<CheckedPoint> states = fit_for_chain(from, offer.points, plan.waypoints.size());
      const bool looks_ahead = !lockstep_is_cheap() && !end_.has_turn();
      if (const double nose = nose_foretold(from, states, steepest_link);
          looks_ahead && !checked.fold && !plan.is_lost && !offer.quiet_turn.beyond &&
          nose < 1 - continuation::last_state_clearance / 2 && !has_held_back_) {
        has_held_back_ = offer.expects_turn = static_cast<bool>(hold_back_before(nose, states));
      }
      offer.states.insert(offer.states.end(), states.begin(), states.end());
      if (looks_ahead && checked.fold && !offer.is_borne_out && ++approaches_ <= most_approaches) {
        offer.fold = co_await approach_fold(coordinator_, focus_, chain_.end(), offer.states, *checked.fold);
        co_return offer;
      }
      const bool is_on_its_way = !states.empty() && states.size() == plan.waypoints.size() &&
                                 states.back()->at.parameter < until &&
                                 !states.back().any(&peer::PathAnswer::overdrawn);
      if (!is_on_its_way || ends_before_turn || plan.is_lost || failure_ || lockstep_is_cheap() || legs == most_legs) {
        co_return offer;
      }
      plan = focus_.plan(states.back().point, until, 1);
    }
  }

  /// It sets out from the state that the chain is to end with, so its turn is on the same curve.
  static Task<Sequel> seek_turn(Coordinator& coordinator, const Offer& offer, CheckedPoint chain_end, bool is_planned) {
    const auto& [states, points, quiet_turn, is_borne_out, expects_turn, fold] = offer;
    const CheckedPoint last = states.empty() ? chain_end : states.back();
    if (fold) {
      const TurnAtFold found = co_await seek_turn_at(coordinator, last, *fold);
      co_return Sequel{
          .is_sought = true, .has_turned = true, .may_be_off_curve = found.may_be_off_curve, .turn = found.turn};
    }
    const CurvePoint earlier = states.empty() ? nullptr : (states.size() > 1 ? states.rbegin()[1] : chain_end).point;
    TurnSearch search(earlier, last);
    const auto rest = std::ranges::find(points, last.point, &CheckedPoint::point);
    search.take_all({rest == points.end() ? points.begin() : rest + 1, points.end()});
    Sequel sequel{.is_sought = search.end().beyond || ((is_planned || expects_turn) && is_borne_out)};
    if (sequel.is_sought) {
      const bool is_found = co_await search.close_in(coordinator);
      sequel.turn = is_found ? search.end() : CurveEnd{};
      sequel.may_be_off_curve = search.may_be_off_curve();
      if (sequel.may_be_off_curve && coordinator.avoids_lockstep()) {
        const bool leads_there = co_await leads_to_turn_alone(coordinator, last, sequel.turn);
        sequel.may_be_off_curve = !leads_there;
      }
    } else if (quiet_turn.beyond && is_borne_out) {
      sequel.turn = co_await find_quiet_turn(coordinator, last, quiet_turn);
    }
    sequel.has_turned = search.end().beyond || first_beyond(points, chain_end->sign) != points.end();
    co_return sequel;
  }

  /// Has the other areas check the plan, and extends the chain by it.
  Task<bool> offer(Plan plan, double until) {
    const bool ends_at_turn = end_.has_turn();
    const CheckedPoint from = chain_.end();
    Shortcut shortcut = failure_ ? Shortcut{} : take_shortcut(plan);
    const Offer offer = co_await check_legs(plan, until);
    if (offer.fold) {
      alone_from_ = offer.fold->share;
    }
    if (offer.fold && !offer.fold->keeps_first) {
      shortcut = {};
    }
    Sequel sequel;
    std::vector<Job<bool>> tests{[&](Coordinator& each) {
                                   return chain_.extend(each, offer.states, reach_between,
                                                        halvings_of_a_plan + (lockstep_is_cheap() ? 0 : 4),
                                                        std::move(shortcut));
                                 },
                                 [&](Coordinator& each) -> Task<bool> {
                                   sequel = co_await seek_turn(each, offer, from, plan.turn.has_turn());
                                   co_return true;
                                 }};
    const std::vector<bool> passed = co_await in_parallel(coordinator_, std::move(tests));
    if (!passed.front() && ++broken_plans_ > 1 && starts_over_with_care()) {
      co_return true;
    }
    if (passed.front() && plans_again(offer, sequel)) {
      end_ = {};
      failure_.reset();
    } else if (!passed.front() || sequel.may_be_off_curve || (!sequel.turn.has_turn() && passes_by_its_turn())) {
      end_ = {};
      note_failure(chain_.share());
    } else if (sequel.turn.has_turn()) {
      take_turn(sequel.turn, offer);
      ends_at_turn ? note_failure(chain_.share()) : failure_.reset();
    } else if (!offer.is_borne_out) {
      note_failed_waypoint(plan, offer, from);
    } else if (offer.quiet_turn.beyond && !sequel.is_sought) {
      alone_from_ = chain_.share() + short_share;
      failure_.reset();
    } else if (ends_at_turn || plan.is_lost || chain_.end().point == from.point ||
               ((sequel.has_turned || sequel.is_sought) &&
                ++setbacks_ > (sequel.has_turned && lockstep_is_cheap() ? 0 : most_setbacks / 2))) {
      note_failure(chain_.share());
    } else {
      failure_.reset();
    }
    co_return true;
  }

  /// Whether another plan will do better than lockstep, though the offer's turn is missing or in doubt.
  bool plans_again(const Offer& offer, const Sequel& sequel) {
    if (!sequel.turn.has_turn()) {
      // It was misled, and the next plan is taken as it comes.
      return offer.fold || offer.expects_turn;
    }
    // From nearer, fewer limits lie on the way.
    const bool is_far = sequel.turn.share() > chain_.share() + 2 * continuation::last_state_clearance;
    if (!sequel.may_be_off_curve || !is_far || lockstep_is_cheap() || offer.fold ||
        std::exchange(has_drawn_near_, true)) {
      return false;
    }
    goal_ = sequel.turn.share() - continuation::last_state_clearance;
    return true;
  }

  /// The chain ended at `from` before the offer.
  void note_failed_waypoint(const Plan& plan, const Offer& offer, const CheckedPoint& from) {
    end_ = {};
    const double share = plan.waypoints[offer.points.size()]->at.parameter;
    // The next plan would be this very one.
    if (failure_ == share && chain_.end().point == from.point) {
      setbacks_ = most_setbacks;
    }
    note_failure(share);
    alone_from_ = *failure_;
    // With the equivalents of the new end, the owner sees its own turn better.
    if (plan.turn.has_turn() && !lockstep_is_cheap() && !offer.states.empty() && setbacks_ <= most_replannings) {
      failure_.reset();
    }
  }

  void take_turn(const CurveEnd& turn, const Offer& offer) {
    end_ = turn;
    has_leapt_to_turn_ = true;
    if (offer.fold) {
      chain_.cut_at(end_.share() - continuation::last_state_clearance / 4);
    }
  }

  /// From afar, a search can leap over the first turn to one on the way back. A chain that has come near shows that.
  [[nodiscard]] bool passes_by_its_turn() const {
    return has_leapt_to_turn_ && end_.beyond && !is_alone(end_.last) && may_lie_on_another_piece(chain_.end(), end_);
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
    return {std::make_shared<Span>(*coordinator_.parties(), chain_.end(), waypoints, halfway_between, plan.from),
            [this, between = std::move(between),
             until = waypoints.back()->at.parameter](Coordinator& each) -> Task<std::vector<CheckedPoint>> {
              Plan again;
              for (Position position : between) {
                evaluate(position);
                again.waypoints.push_back(linearise(std::move(position), 0));
              }
              CheckedPlan checked = co_await check_plan(each, again, chain_.end()->sign, until, false);
              co_return std::move(checked.points);
            }};
  }

  /// False if there is no way on.
  Task<bool> advance_in_lockstep() {
    const double until = lockstep_is_cheap() ? 1 : std::min(1.0, chain_.share() + 2 * short_share);
    const Stretch way =
        co_await follow_in_lockstep(coordinator_, chain_.end(), outage_tolerance, until, scale_, lockstep_is_cheap());
    if (way.is_crowded) {
      coordinator_.avoid_lockstep();
      failure_.reset();
      co_return true;
    }
    // A root that no chain reaches may still be the answer.
    if (way.end.has_turn() || !end_.last || !outage_tolerance.is_met_at(end_.last)) {
      end_ = way.end;
      has_leapt_to_turn_ = false;
    }
    // A span may have led to the chain's end. If that lies too near the turn, another does better than lockstep.
    if (way.end.has_turn() && !lockstep_is_cheap() && !is_alone(chain_.end()) &&
        chain_.share() > way.end.share() - (chain_.share() > 0 ? short_share : continuation::last_state_clearance) &&
        !std::exchange(has_planned_to_turn_, true)) {
      if (chain_.share() > way.end.share() - continuation::last_state_clearance / 4) {
        chain_.cut_at(way.end.share() - continuation::last_state_clearance);
      }
      failure_.reset();
      co_return true;
    }
    // Just before a turn, Newton's method would be slow.
    const double goal = way.has_arrived ? until : way.end.share() - continuation::last_state_clearance;
    if (way.end.has_turn() && (chain_.share() > goal || !holds(chain_.end()))) {
      chain_.cut_at(goal - continuation::same_place);
    }
    const StateFinder find = [&way](Coordinator& each, CheckedPoint from, CheckedPoint to,
                                    bool /*was_cut*/) -> Task<std::vector<CheckedPoint>> {
      const CheckedPoint state =
          co_await state_on(each, way, from, halfway_on(way, from->at.parameter, to->at.parameter));
      co_return std::vector(1, state);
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
    if ((!is_linked || has_stalled) && starts_over_with_care()) {
      co_return true;
    }
    if (!is_linked || has_stalled) {
      // The plants of a rough state may stand at the wrong limits, and then no step leads on from it.
      chain_.cut_at(way.passed.size() == 1 ? std::nextafter(chain_.share(), 0.0) : 1);
      if (way.passed.size() > 1 && way.passed[1]->at.parameter < way.passed[0]->at.parameter &&
          chain_.end().point == way.passed[0].point) {
        chain_.cut_at(way.passed[1]->at.parameter);
      }
      coordinator_.ask_for_exact_jacobians();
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
  Focus focus_;
  CurveEnd end_;
  std::optional<double> failure_;  ///< The share at which a plan has failed, unless lockstep has got further since.
  double alone_from_ = 0;  ///< Before this share, the other areas have not borne out what the owner found alone.
  bool has_leapt_to_turn_ = false;  ///< That of `end_` was not reached in lockstep.
  int setbacks_ = 0;
  bool has_planned_to_turn_ = false;
  // These ways to a turn are tried once each.
  bool has_held_back_ = false;
  bool has_drawn_near_ = false;
  std::optional<double> goal_;  ///< Of the next plan.
  int approaches_ = 0;
  int broken_plans_ = 0;
  int breaks_ = 0;
  double scale_ = 1;  ///< Of the steps in lockstep.
};

}  // namespace

Task<CurveEnd> follow_outage_curve(Coordinator& coordinator, Chain& chain) {
  OutageCurve curve(coordinator, chain);
  co_return co_await curve.follow();
}

}  // namespace tieline::solver
