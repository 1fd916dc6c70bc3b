#include "solver/continuation/lockstep.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/area_path.hpp"
#include "solver/continuation/chain.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Of a step's length. Its end is then still well within the bend that is allowed.
constexpr double slight_part = continuation::lockstep_bend;

/// A switch can set the state off the curve, however short the step. A search that need not keep to one curve goes on
/// from there once its steps are this short.
constexpr double leaping_scale = 0.01;

/// Areas that cut more steps to under that part of the longest have too many plants to go from limit to limit.
constexpr int most_stops_by_others = 12;
constexpr double crowded_part = 0.125;

class Lockstep {
 public:
  Lockstep(Coordinator& coordinator, const CheckedPoint& start, Tolerance tolerance, double until)
      : coordinator_(coordinator), tolerance_(tolerance), until_(until), sign_(start->sign), passed_{start} {}

  Task<Stretch> run(double scale, bool may_leave) {
    scale_ = scale;
    while (!end_.has_turn() && can_go_on()) {
      if (may_leave && stops_ > most_stops_by_others) {
        co_return Stretch{.is_crowded = true};
      }
      co_await advance();
    }
    co_return stretch(!end_.has_turn());
  }

  Task<Stretch> run_round(int forward_sign, bool roams) {
    const double least_share = roams ? -1 : here()->at.parameter - continuation::lockstep_share;
    const double first_share = here()->at.parameter;
    // A curve that has come forward again past its first turn may do so after the next as well.
    const auto last_turn = [&]() -> const CheckedPoint& {
      return *std::find_if(passed_.rbegin(), std::prev(passed_.rend()), [&](const CheckedPoint& point) {
        return point->sign == forward_sign && point->at.parameter > first_share;
      });
    };
    const auto has_strayed = [&] {
      // Among many plants, no budget would reach the end of a long way back.
      const bool is_lost = coordinator_.parties()->is_large() && here()->sign != forward_sign &&
                           distance_between(last_turn()->at, here()->at) > continuation::longest_switchback;
      return is_lost || here().any(roams ? &Answer::implausible : &Answer::has_jumped);
    };
    sign_ = forward_sign;
    passes_noses_ = true;
    roams_ = roams;
    longest_scale_ = scale_ = roams ? 1 : 0.5;
    // A flat curve can go back by several whole outages, and hardly move a voltage.
    const auto is_in_reach = [&] {
      return here()->at.parameter > least_share || (roams && !here().any(&Answer::has_jumped));
    };
    while (can_go_on() && !has_strayed() && is_in_reach()) {
      longest_share_ = std::max(continuation::lockstep_share, -here()->at.parameter);
      co_await advance();
    }
    co_return stretch(!has_strayed());
  }

 private:
  Stretch stretch(bool may_have_arrived) {
    end_.last = here();
    if (end_.beyond && coordinator_.avoids_lockstep()) {
      end_.approach = *std::find_if(passed_.rbegin(), std::prev(passed_.rend()), [this](const CheckedPoint& point) {
        return point->at.parameter < end_.share() - continuation::largest_turn_error;
      });
    }
    const bool has_arrived = may_have_arrived && tolerance_.is_met_at(here(), until_);
    return {std::move(passed_), std::move(end_), has_arrived};
  }

  [[nodiscard]] bool can_go_on() const {
    return !tolerance_.is_met_at(here(), until_) && scale_ > continuation::shortest_lockstep_scale &&
           std::isfinite(here()->distance) && coordinator_.has_budget() &&
           voltage_range_of(here()->at).max < continuation::highest_followed_vm_pu;
  }

  [[nodiscard]] const CheckedPoint& here() const { return passed_.back(); }

  [[nodiscard]] double longest_step() const { return longest_lockstep_step(voltage_range_of(here()->at).max); }

  /// A bus with no load has its nose at no voltage at all, and no area steps so low.
  [[nodiscard]] bool is_at_zero_voltage() const {
    return scale_ < continuation::nose_scale && !passes_noses_ && coordinator_.has_budget() &&
           voltage_range_of(here()->at).min < continuation::lowest_plausible_vm_pu;
  }

  /// Every limit is reached on the linearised curve, so the true one may lie just short of a limit that was taken.
  [[nodiscard]] bool has_switched_early() const {
    return here()->at.parameter == until_ && here().all(&Answer::is_balanced) && here().any(&Answer::wants_switching) &&
           here()->length_of(0) < continuation::same_place;
  }

  Task<bool> advance() {
    if (has_switched_early()) {
      peer::NewtonStep back;
      back.set_switching_share(std::numeric_limits<float>::min());
      take(co_await coordinator_.step_in_lockstep(here().point, until_, back), -1, false);
      co_return true;
    }
    CurveStep step = step_onward(*here().point, sign_, scale_ * longest_step(), scale_ * longest_share_);
    step.until = step.share > 0 ? until_ : -std::numeric_limits<double>::infinity();
    step.marks = !passes_noses_;
    step.slight_pu = slight_part * std::abs(step.share) * here()->top_speed();
    step.length = std::exchange(must_correct_, false) ? 0 : step.length;
    corrections_ = step.length == 0 ? corrections_ + 1 : 0;
    const double whole = step.length;
    step.exact = exact_;
    const int exchanges = coordinator_.exchanges();
    const CheckedPoint next = co_await step_to_first_limit(coordinator_, here().point, step);
    // The driver's own limits take no second exchange.
    const bool is_stopped_elsewhere = coordinator_.exchanges() > exchanges + 1;
    if (is_stopped_elsewhere && scale_ == 1 && step.length > 0 && step.length < crowded_part && next &&
        next->sign == sign_) {
      ++stops_;
    }
    if (next && next->sign != sign_ && !passes_noses_ && coordinator_.avoids_lockstep() &&
        (step.length == whole || turns_back(*here().point, *next.point))) {
      exact_ = parties_giving_way(*coordinator_.parties(), here());
    }
    const bool is_cut_short = step.length != whole;
    // The plants of a rough start may stand at the wrong limits, and one that has switched early can feign a turn.
    const bool is_misled = is_cut_short && !passes_noses_ &&
                           ((step.length < 0 && passed_.size() == 1 && here()->at.parameter > 0) ||
                            (next && next->sign != sign_ && here().any(&Answer::wants_switching)));
    if (is_misled && settlings_++ < continuation::most_settlings) {
      const bool has_settled = co_await settle_limits();
      if (has_settled) {
        co_return true;
      }
    }
    const double rest = (step.until - here()->nearest_parameter()) / step.share;
    take(next, std::min<double>(step.length, rest), is_cut_short);
    co_return true;
  }

  /// Replaces the last point with the legal state of its share, if one lies near.
  Task<bool> settle_limits() {
    const Candidate legal = co_await solve_briefly(coordinator_, here(), here()->at.parameter, tolerance_);
    const bool is_near = legal.point && legal.point->sign == sign_ &&
                         distance_between(here()->at, legal.point->at) < continuation::nose_width;
    passed_.back() = is_near ? legal.point : here();
    settlings_ = is_near ? settlings_ : continuation::most_settlings;  // It would fail again.
    co_return is_near;
  }

  /// `length` is the part of a full step that led to `next`.
  void take(const CheckedPoint& next, double length, bool is_cut_short) {
    const double moved = scale_ * std::abs(length);
    // A step that ends far from the curve may have passed two folds.
    const double allowed_distance =
        std::max({continuation::lockstep_bend * longest_step() * moved, here()->distance,
                  roams_ && moved < leaping_scale ? continuation::nose_width : continuation::same_place});
    if (is_cut_short && length < -continuation::longest_step_back && passed_.size() > 1) {
      retrace();
    } else if (!next && is_at_zero_voltage()) {
      end_.has_no_voltage_left = true;
    } else if (!next) {
      shorten(0, 0.5);
    } else if (!(next->distance < allowed_distance) || corrections_ > continuation::most_corrections) {
      shorten(length, 0.5);
    } else if (next->sign == sign_ || passes_noses_) {
      passed_.push_back(next);
      scale_ = std::min(longest_scale_, ++successes_ > 1 && corrections_ == 0 ? 2 * scale_ : scale_);
    } else if (next->at.parameter < until_ && (length != 0 || is_cut_short) &&
               moved < longest_scale_to_turn(next, is_cut_short)) {
      note_turn(next, length, is_cut_short);
    } else if (!is_cut_short && is_plain_among_many(next)) {
      // Toward a nose, the share's slope along the curve falls all but linearly.
      shorten(length, std::clamp(0.8 / (1 + here()->top_speed() / next->top_speed()), 0.125, 0.75));
    } else {
      shorten(length, is_cut_short ? 1 - continuation::nose_scale / 2 : 0.5);
    }
  }

  [[nodiscard]] bool is_plain_among_many(const CheckedPoint& beyond) const {
    return coordinator_.avoids_lockstep() && turns_back(*here().point, *beyond.point) &&
           here().any(&Answer::holds_voltage);
  }

  /// With no voltage held the curve bends sharply, and may pass by a limit that its tangent reaches.
  [[nodiscard]] double longest_scale_to_turn(const CheckedPoint& next, bool is_at_limit) const {
    const bool is_plain =
        turns_back(*here().point, *next.point) && (!is_at_limit || here().any(&Answer::holds_voltage));
    return is_plain ? continuation::nose_scale : continuation::nose_scale * continuation::nose_scale;
  }

  /// Only a point that lies closely on the curve, and before the turn, shows its near side.
  void note_turn(const CheckedPoint& beyond, double length, bool is_at_limit) {
    if (share_moving(here()->distance, here()->top_speed()) < continuation::largest_turn_error) {
      end_ = {.beyond = beyond, .is_at_limit = is_at_limit};
    } else if (length > 0) {
      must_correct_ = true;
    } else {
      shorten(0, 0.5);
    }
  }

  /// A step that did not lead forward is taken again from an earlier point.
  void shorten(double length, double factor) {
    if (length > 0) {
      scale_ *= length * factor;
    } else if (length < 0 && here().any(&Answer::wants_switching)) {
      retrace();
    } else {
      passed_.resize(std::max<std::ptrdiff_t>(1, std::ssize(passed_) - std::max(corrections_, 1)));
      scale_ /= 2;
    }
    successes_ = corrections_ = 0;
  }

  /// The error of a long step has misplaced a limit that the curve only grazes, or that another overtakes. Steps stay
  /// shorter from before there, or they would do the same again.
  void retrace() {
    const auto is_legal = [](const CheckedPoint& point) { return !point.any(&Answer::wants_switching); };
    const auto last_legal = std::find_if(passed_.rbegin(), passed_.rend(), is_legal);
    const auto kept = std::max<std::ptrdiff_t>(1, passed_.rend() - last_legal - 1);
    // A limit may have cut that step far shorter than its scale.
    if (kept < std::ssize(passed_) && coordinator_.avoids_lockstep()) {
      const double share = std::abs(passed_[kept]->at.parameter - passed_[kept - 1]->nearest_parameter());
      const double longest = std::min(longest_share_, longest_step() / passed_[kept - 1]->top_speed());
      scale_ = std::clamp(share / longest / 2, scale_ * continuation::nose_scale, scale_);
    }
    passed_.resize(kept);
    longest_scale_ /= 2;
    scale_ = std::min(scale_, longest_scale_);
    successes_ = corrections_ = 0;
  }

  Coordinator& coordinator_;
  Tolerance tolerance_;
  double until_;
  int sign_;
  std::vector<CheckedPoint> passed_;  ///< Those that lead forward, in their order along the curve.
  double scale_ = 1;                  ///< Of the next step, against the longest.
  int successes_ = 0;                 ///< Steps in a row that were taken,
  int corrections_ = 0;               ///< and that only led back to the curve.
  int settlings_ = 0;
  int stops_ = 0;            ///< That other areas have caused.
  std::vector<bool> exact_;  ///< Once a step has passed a turn, since old factors and updates would misplace that.
  double longest_scale_ = 1;
  double longest_share_ = continuation::lockstep_share;
  bool passes_noses_ = false;
  bool roams_ = false;
  bool must_correct_ = false;  ///< A turn lies just ahead, but the last point is too far off the curve to show it.
  CurveEnd end_;
};

}  // namespace

double CurveEnd::error() const {
  return share_moving(std::max(last->distance, beyond->distance), last->top_speed());
}

std::vector<bool> parties_giving_way(const Parties& parties, const CheckedPoint& point) {
  // An area's weight in a nose goes with the square of its X-nodes' part in the tangent.
  constexpr double least_part = 0.2;
  std::vector<bool> giving_way;
  for (const Parties::Party& party : std::span(parties.others).first(point.others().size())) {
    const double speed = spread_of(part_of(point->tangent.boundary, party.x_nodes));
    giving_way.push_back(speed > least_part * point->top_speed());
  }
  return giving_way;
}

double longest_lockstep_step(double highest_vm_pu) {
  return std::max(continuation::lockstep_step,
                  continuation::runaway_step * (highest_vm_pu - continuation::highest_plausible_vm_pu));
}

CurveStep step_onward(const Linearisation& from, int forward_sign, double reach, double share) {
  // The determinant changes its sign wherever the curve turns, at a nose or at a limit.
  return {.share = from.sign * forward_sign * std::min(share, reach / from.top_speed()),
          .length = from.distance > continuation::on_curve_share * reach ? 0.0 : 1.0,
          .reach = reach};
}

Task<CheckedPoint> step_to_first_limit(Coordinator& coordinator, CurvePoint from, CurveStep& step) {
  CheckedPoint next = co_await coordinator.step_along_curve(from, step);
  while (next.allowed_part) {
    step.length = *next.allowed_part;
    next = co_await coordinator.step_along_curve(from, step);
  }
  co_return next;
}

Task<Stretch> follow_in_lockstep(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, double until,
                                 double scale, bool may_leave) {
  Lockstep lockstep(coordinator, start, tolerance, until);
  co_return co_await lockstep.run(scale, may_leave);
}

Task<Stretch> follow_round_turn(Coordinator& coordinator, CurveEnd turn, Tolerance tolerance, double share,
                                bool roams) {
  Lockstep lockstep(coordinator, turn.furthest(), tolerance, share);
  co_return co_await lockstep.run_round(turn.last->sign, roams);
}

}  // namespace tieline::solver
