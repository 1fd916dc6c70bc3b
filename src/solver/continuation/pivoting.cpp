#include "solver/continuation/pivoting.hpp"

#include <algorithm>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

Task<CheckedPoint> pivot_from_drawn_states(Coordinator& coordinator, const CheckedPoint& from, std::uint64_t draw,
                                           int* crawling) {
  // Of 1,840 draws that arrived later, each had got further by then.
  constexpr int telling_steps = 12;
  constexpr double least_share = 0.1;
  double furthest = 0;
  constexpr double reach = continuation::pivoting_step;
  CheckedPoint here = co_await coordinator.begin(from->at, true, draw);
  const int forward_sign = here ? here->sign : 0;
  for (int steps = 0; steps < continuation::most_pivoting_steps && here && here->distance < reach &&
                      !here.any(&peer::PathAnswer::implausible);
       ++steps) {
    if (here->at.parameter == 1) {
      co_return here;
    }
    furthest = std::max(furthest, here->at.parameter);
    if (crawling != nullptr && steps == telling_steps && furthest < least_share) {
      ++*crawling;
      break;
    }
    CurveStep step = step_onward(*here.point, forward_sign, reach, 1);
    step.until = step.share > 0 ? 1 : 0;
    if (here->at.parameter == step.until) {
      break;
    }
    here = co_await step_to_first_limit(coordinator, here.point, step);
  }
  co_return CheckedPoint{};
}

}  // namespace tieline::solver
