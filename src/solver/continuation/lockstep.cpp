#include "solver/continuation/lockstep.hpp"

#include <algorithm>
#include <cmath>

#include "solver/constants.hpp"
#include "solver/continuation/area_path.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

class Lockstep {
 public:
  Lockstep(Coordinator& coordinator, const CheckedPoint& start, Tolerance tolerance, double until)
      : coordinator_(coordinator), tolerance_(tolerance), until_(until), sign_(start->sign), passed_{start} {}

  Task<Verdict> run() {
    while (!nose_ && can_go_on()) {
      co_await advance();
    }
    Verdict verdict;
    if (nose_) {
      const auto is_clear = [this](const CheckedPoint& point) {
        return point->nearest_parameter() <= nose_->nearest_parameter() - continuation::last_state_clearance;
      };
      verdict = {nose_.any(&Answer::overdrawn) ? peer::REASON_SHORTFALL : peer::REASON_COLLAPSE,
                 *std::find_if(passed_.rbegin(), passed_.rend() - 1, is_clear),
                 std::max(nose_->nearest_parameter(), 0.0)};
      verdict.is_nose_far = is_nose_far_;
    } else if (tolerance_.is_met_at(here(), until_)) {
      verdict = verdict_at_root(here());
    }
    verdict.furthest = nose_ ? nose_ : here();
    verdict.latest = here();
    co_return verdict;
  }

  Task<WayRound> run_round(int forward_sign) {
    const CheckedPoint nose = here();
    sign_ = forward_sign;
    passes_noses_ = true;
    longest_scale_ = scale_ = 0.5;
    while (can_go_on() && !here().any(&Answer::has_jumped) &&
           here()->at.parameter > nose->at.parameter - continuation::lockstep_share) {
      co_await advance();
    }
    if (!tolerance_.is_met_at(here(), until_) || here().any(&Answer::has_jumped)) {
      co_return WayRound{};
    }
    const auto share_of = [](const CheckedPoint& point) { return point->at.parameter; };
    co_return WayRound{verdict_at_root(here()), share_of(std::ranges::min(passed_, {}, share_of))};
  }

 private:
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

  /// At least. Before such a nose, the voltage falls as the square root of the share that is left.
  [[nodiscard]] double share_to_zero_voltage() const {
    return voltage_range_of(here()->at).min / (2 * here()->top_speed());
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
    CurveStep step = step_onward(*here().point, sign_, scale_ * longest_step(), scale_ * continuation::lockstep_share);
    step.until = step.share > 0 ? until_ : -std::numeric_limits<double>::infinity();
    step.marks = !passes_noses_;
    corrections_ = step.length == 0 ? corrections_ + 1 : 0;
    const double whole = step.length;
    const CheckedPoint next = co_await step_to_first_limit(coordinator_, here().point, step);
    const bool is_cut_short = step.length != whole;
    const double rest = (step.until - here()->nearest_parameter()) / step.share;
    take(next, std::min<double>(step.length, rest), is_cut_short);
    co_return true;
  }

  /// `length` is the part of a full step that led to `next`.
  void take(const CheckedPoint& next, double length, bool is_cut_short) {
    const double moved = scale_ * std::abs(length);
    // A step that ends far from the curve may have passed two folds.
    const double allowed_distance =
        std::max({continuation::lockstep_bend * longest_step() * moved, here()->distance, continuation::same_place});
    if (is_cut_short && length < -continuation::longest_step_back) {
      retrace();
    } else if (!next && is_at_zero_voltage()) {
      nose_ = here();
      is_nose_far_ = share_to_zero_voltage() > continuation::margin_accuracy;
    } else if (!next) {
      shorten(0, 0.5);
    } else if (!(next->distance < allowed_distance) || corrections_ > continuation::most_corrections) {
      shorten(length, 0.5);
    } else if (next->sign == sign_ || passes_noses_) {
      passed_.push_back(next);
      scale_ = std::min(longest_scale_, ++successes_ > 1 && corrections_ == 0 ? 2 * scale_ : scale_);
    } else if (next->at.parameter < until_ && (length != 0 || is_cut_short) &&
               moved < (turns_back(*here().point, *next.point) ? continuation::nose_scale
                                                               : continuation::nose_scale * continuation::nose_scale)) {
      nose_ = is_cut_short ? next : here();
    } else {
      shorten(length, is_cut_short ? 1 - continuation::nose_scale / 2 : 0.5);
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
    passed_.resize(std::max<std::ptrdiff_t>(1, passed_.rend() - last_legal - 1));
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
  double longest_scale_ = 1;
  bool passes_noses_ = false;
  CheckedPoint nose_;
  bool is_nose_far_ = false;
};

}  // namespace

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

Task<Verdict> follow_in_lockstep(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, double until) {
  Lockstep lockstep(coordinator, start, tolerance, until);
  co_return co_await lockstep.run();
}

Task<WayRound> follow_round_nose(Coordinator& coordinator, Verdict nose, Tolerance tolerance, double share) {
  Lockstep lockstep(coordinator, nose.furthest, tolerance, share);
  co_return co_await lockstep.run_round(nose.latest->sign);
}

}  // namespace tieline::solver
