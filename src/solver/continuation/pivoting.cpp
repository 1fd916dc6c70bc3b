#include "solver/continuation/pivoting.hpp"

#include <algorithm>

#include "solver/constants.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

Task<CheckedPoint> pivot_from_drawn_states(Coordinator& coordinator, const CheckedPoint& from, std::uint64_t draw) {
  constexpr double reach = continuation::pivoting_step;
  CheckedPoint here = co_await coordinator.begin(from->at, true, draw);
  const int forward = here ? here->sign : 0;
  for (int steps = 0; steps < continuation::most_pivoting_steps && here && here->distance < reach &&
                      !here.any(&peer::PathAnswer::implausible);
       ++steps) {
    if (here->at.parameter == 1) {
      co_return here;
    }
    // The determinant changes its sign wherever the curve turns, at a nose or at a limit.
    const int direction = here->sign * forward;
    CurveStep step{.share = direction * std::min(1.0, reach / here->top_speed()),
                   .length = here->distance > continuation::on_curve_share * reach ? 0.0 : 1.0,
                   .reach = reach,
                   .until = direction > 0 ? 1.0 : 0.0};
    if (here->at.parameter == step.until) {
      break;
    }
    here = co_await step_to_first_limit(coordinator, here.point, step);
  }
  co_return CheckedPoint{};
}

}  // namespace tieline::solver
