#include "solver/continuation/last_state.hpp"

#include <algorithm>
#include <utility>

#include "solver/constants.hpp"
#include "solver/continuation/area_path.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// The most that Newton's method would still move a voltage of a state that holds, and the share of the outage that
/// would move one as far. The second decides where a limit ends a curve that is all but flat.
constexpr double largest_error_pu = 1e-3;
constexpr double largest_share_error = 2.5e-3;
/// Beside a short tie, that error of voltage would stand for a far larger one of power.
constexpr double largest_mismatch_pu = 1e-3;
/// Half of all collapses need none, and most of the others one.
constexpr int most_exchanges = 10;

bool holds(const CheckedPoint& point) {
  return point->at.parameter < 1 && point.all(is_solved) && point->length_of(0) < largest_error_pu &&
         point->parameter_doubt() < largest_share_error && point.mismatch_pu() < largest_mismatch_pu;
}

}  // namespace

bool bears_out(const CheckedPoint& last, double margin) {
  return last && (last->at.parameter == 0 || holds(last)) &&
         margin - last->at.parameter <= continuation::margin_accuracy;
}

Task<CheckedPoint> last_state_that_holds(Coordinator& coordinator, CheckedPoint start, Verdict collapse) {
  CheckedPoint here = collapse.point;
  CheckedPoint best = here;
  CurvePoint failed_from;
  // Newton's method is slow at the nose itself, so it keeps some way off, and further after each failure.
  double clearance = resolution_at(collapse.margin) / 8;
  double share = std::min(collapse.margin, here->nearest_parameter() - here->parameter_doubt() / 2) - clearance;
  const double least_share = std::max(collapse.margin - continuation::margin_resolution, 0.0);
  // The start is the base solution, which holds even if the outage makes the equations singular there.
  const auto is_found = [&] { return best.point == start.point || holds(best); };
  for (int attempt = 0; attempt < most_exchanges && !is_found() && coordinator.has_budget(); ++attempt) {
    const Leg leg = trace(here.point, {.sign = here->sign,
                                       .until = std::max(share, least_share),
                                       .longest_step = continuation::longest_step,
                                       .refactor_distance = continuation::conductor_refactor_distance});
    // No tangent leads back from a point at which the equations are all but singular.
    if (leg.end == Leg::lost && here.point != start.point) {
      here = start;
      continue;
    }
    CheckedPoint checked;
    if (leg.end == Leg::arrived) {
      checked = co_await coordinator.check_before_nose(leg.last);
    }
    const bool is_usable = checked && checked->sign == here->sign && checked.all(is_solved);
    // A step to another share may cross a limit, and end further from the curve however far off the nose is.
    if (!is_usable || (checked->at.parameter == here->at.parameter &&
                       checked->distance > continuation::least_contraction * here->distance)) {
      share -= clearance;
      clearance *= 2;
    }
    if (is_usable) {
      here = std::move(checked);
      best = holds(here) || here->distance < best->distance || best->at.parameter == 1 ? here : best;
    } else if (std::exchange(failed_from, here.point) == here.point) {
      // At the nose itself, the tangent throws another area's voltages the further off the longer the way back is.
      here = start;
    }
  }
  co_return is_found() || least_share > 0 ? best : start;
}

}  // namespace tieline::solver
