#include "solver/continuation/stride.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/area_path.hpp"
#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// How far from the curve the side of a turn may lie. Its share may be out by `largest_turn_error`.
constexpr double roughest_side_pu = 5e-4;
/// The rounding of the flows leaves this much.
constexpr double rounded_share = 1e-6;
/// In a weak network, a point in balance can still lie far from the curve.
constexpr double roughest_waypoint_pu = 2e-5;
/// Of the error that a chain allows. The rest is left to the equivalents.
constexpr double planned_part = 0.25;
/// Operators read a last state, so it is taken this near to the curve if it can be.
constexpr double aimed_last_state_pu = 5e-5;
/// This leaves room for another area's buses, which may lie further off than the owner sees.
constexpr double aimed_waypoint_pu = 8e-4;
constexpr double shortest_slide_pu = 0.002;
/// A point is given up after so many exchanges in all, or that have not halved its distance from the curve.
constexpr int most_checks = 16;
constexpr int most_idle_checks = 4;

/// `tightness` is the part of the allowed distance that it may use.
bool is_near_enough_for_a_side(const Linearisation& point, double tightness = 1) {
  // The equations are divided by the voltages, so their residuals are in the Jacobian. Where the curve is all but
  // vertical, that can turn its sign, and Newton's step at the same share is then about as long as a voltage.
  const bool has_sure_sign =
      point.length_of(0) < tightness * continuation::longest_step || std::abs(point.nearest_step) < rounded_share;
  return has_sure_sign && point.distance < tightness * roughest_side_pu &&
         share_moving(point.distance, point.top_speed()) < tightness * continuation::largest_turn_error;
}

/// Unless its corrector is long and runs along the curve, as near a nose. Elsewhere a long one comes of equivalents
/// that say little about where the curve runs.
bool keeps_its_share(const Linearisation& point, int forward_sign, Role role) {
  return role != Role::side_of_turn && point.sign == forward_sign &&
         point.length_of(0) < std::max(shortest_slide_pu, 2 * point.distance);
}

/// `has_stalled` at the floor that rounding sets.
bool fits_alone(const Linearisation& point, Role role, bool has_stalled) {
  if (role == Role::planned) {
    return is_small_error(point.length_of(0) / planned_part, point.top_speed()) && obeys_limits_once_corrected(point);
  }
  const Interior& area = point.at.area.value();
  const double allowed_pu = point.at.parameter == 1 ? continuation::last_interior_step : roughest_waypoint_pu;
  const bool is_near = role == Role::side_of_turn
                           ? is_near_enough_for_a_side(point, 0.5)
                           : area.is_balanced() && (point.length_of(0) < allowed_pu || has_stalled);
  return is_near && area.breaches().empty();
}

bool fits(const CheckedPoint& point, Role role) {
  if (role == Role::side_of_turn) {
    // With more mismatch, the plants beside a tie may stand at other limits than they do on the curve.
    return is_near_enough_for_a_side(*point.point) && point.mismatch_pu() < continuation::held_mismatch_pu &&
           !point.own.wants_switching() &&
           std::ranges::all_of(point.others(), [](const auto& area) { return is_solved(area->answer); });
  }
  if (point->at.parameter == 1) {
    return outage_tolerance.is_met_at(point);
  }
  return role == Role::last_state ? holds(point) : is_on_curve(point);
}

/// Of a point that fits its role: how near it is still worth taking it.
double aimed_error_pu(Role role, bool takes_care) {
  if (role == Role::side_of_turn) {
    return std::numeric_limits<double>::infinity();
  }
  if (takes_care || role == Role::exact) {
    return continuation::exact_state_pu;
  }
  return role == Role::last_state ? aimed_last_state_pu : aimed_waypoint_pu;
}

/// The least share at which another area's own curve has ended, on its way from where it stood for `asked`.
std::optional<double> fold_of(const Linearisation& asked, const CheckedPoint& answered) {
  std::optional<double> fold;
  for (std::size_t party = 0; party < answered.others().size(); ++party) {
    if (const peer::PathAnswer& answer = answered.others()[party]->answer; answer.has_nose()) {
      const double from = equivalents_at(asked.at).areas()[party]->boundary.back();
      fold = std::min(fold.value_or(1), std::lerp(from, asked.at.parameter, std::clamp<double>(answer.nose(), 0, 1)));
    }
  }
  return fold;
}

/// Limits and headroom in other areas bend the equations where no equivalent shows it, and Newton's method can leap
/// back and forth. So first the areas stop such leaps at the setpoint. If they go on, the step is bisected.
class Corrections {
 public:
  Corrections(StepBounds bounds, Role role) : bounds_(bounds), role_(role) {}

  /// The point to check next, or null to give up.
  CurvePoint after(const CurvePoint& here, Coordinator& coordinator) {
    idle_ = here->distance < nearest_ / 2 ? 0 : idle_ + 1;
    nearest_ = std::min(nearest_, here->distance);
    const auto any_area = [&](const auto& says) {
      return std::ranges::any_of(equivalents_at(here->at).areas(),
                                 [&](const auto& area) { return std::invoke(says, area->answer); });
    };
    const bool has_folded = any_area(&peer::PathAnswer::has_nose);
    // A plant has stopped at its setpoint, so the way back is no leap, but the step that ends the leaps.
    const bool has_stopped = coordinator.avoids_lockstep() && reversals_ == 1 &&
                             any_area(&peer::PathAnswer::wants_switching) && !std::exchange(has_stopped_, true);
    idle_ = has_stopped ? 0 : idle_;
    ++checks_;
    // Past another area's nose, the corrections only go back and forth over it.
    if (checks_ == most_checks || idle_ == most_idle_checks ||
        (has_folded && checks_ > 1 && coordinator.avoids_lockstep())) {
      return nullptr;
    }
    const double share_step = keeps_its_share(*here, bounds_.sign, role_)
                                  ? 0
                                  : std::min(here->nearest_step, bounds_.until - here->at.parameter);
    const double back = before_ && !has_stopped ? reversal_at(*before_, *here, share_step) : 0;
    before_ = here;
    reversals_ += back > 0.5 ? 1 : 0;
    if (reversals_ > 0 || checks_ > continuation::free_switching_exchanges) {
      coordinator.stop_at_set_points();
    }
    if (back > 0.5 && reversals_ > 1) {
      return point_after({here, share_step, std::max(0.5 / back, 0.25)}, bounds_.until,
                         continuation::driver_refactor_distance);
    }
    return stride(here, Aim::nearest, bounds_, role_);
  }

 private:
  StepBounds bounds_;
  Role role_;
  CurvePoint before_;
  double nearest_ = continuation::longest_step;
  int checks_ = 0;
  int idle_ = 0;
  int reversals_ = 0;
  bool has_stopped_ = false;
};

}  // namespace

CurvePoint stride(CurvePoint from, Aim aim, const StepBounds& bounds, Role role) {
  for (int steps = 0; steps <= continuation::most_corrections && std::isfinite(from->distance); ++steps) {
    const bool stays = aim == Aim::nearest && keeps_its_share(*from, bounds.sign, role);
    const StepBounds fixed{bounds.sign, bounds.distance, from->at.parameter};
    const double before = from->distance;
    // Factors keep the residuals of the point where they were taken.
    const double oldest_factors =
        from->top_speed() > continuation::vertical_speed ? 0 : continuation::driver_refactor_distance;
    std::optional<LinearStep> step = step_from(std::move(from), stays ? Aim::onward : aim, stays ? fixed : bounds);
    from = step ? point_after(std::move(*step), bounds.until, oldest_factors) : nullptr;
    if (!from || !(from->distance < std::max(bounds.distance, before))) {
      break;
    }
    const bool is_slow = aim == Aim::nearest && from->distance > continuation::least_contraction * before;
    if (fits_alone(*from, from->sign == bounds.sign ? role : Role::side_of_turn, is_slow)) {
      return from;
    }
    // The rows that were kept can slow a short step, but not a long one.
    if (is_slow && from->distance < roughest_side_pu && from->at.area->breaches().empty()) {
      from = linearise(from->at, 0);
    }
    aim = Aim::nearest;
  }
  return nullptr;
}

Task<CheckedPoint> confirm(Coordinator& coordinator, CurvePoint point, int forward_sign, double until, Role role) {
  const StepBounds bounds{forward_sign, continuation::longest_step, until};
  if (point && point->sign == forward_sign && !fits_alone(*point, role, false)) {
    point = stride(point, Aim::nearest, bounds, role);
  }
  Corrections corrections(bounds, role);
  CheckedPoint fitting;
  std::optional<double> fold;
  while (point) {
    CheckedPoint here;
    if (role == Role::last_state) {
      here = co_await coordinator.check_before_nose(point);
    } else {
      here = co_await coordinator.check(point->at);
    }
    if (!here) {
      break;
    }
    fold = fold ? fold : fold_of(*point, here);
    // An area that stands past its nose is no place to set out from again, if that has turned the whole curve.
    if (!(here->distance < continuation::longest_step) ||
        (coordinator.avoids_lockstep() && here->sign != forward_sign && here.any(&peer::PathAnswer::has_nose))) {
      break;
    }
    if (const Role taken = here->sign == forward_sign ? role : Role::side_of_turn; fits(here, taken)) {
      fitting = here;
      if (here->length_of(0) < aimed_error_pu(taken, coordinator.takes_care())) {
        break;
      }
    }
    point = corrections.after(here.point, coordinator);
    if (role == Role::root && point && point->at.parameter < 1) {
      break;
    }
  }
  co_return fitting ? fitting : CheckedPoint{.fold = fold};
}

}  // namespace tieline::solver
