#include "solver/continuation/pivoting.hpp"

#include <algorithm>

#include "solver/constants.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

namespace {

Task<CheckedPoint> pivot(Coordinator& coordinator, CheckedPoint here, int forward_sign, double least_share) {
  constexpr double reach = continuation::pivoting_step;
  for (int steps = 0; steps < continuation::most_pivoting_steps && here && here->distance < reach &&
                      !here.any(&peer::PathAnswer::implausible);
       ++steps) {
    if (here->at.parameter == 1) {
      co_return here;
    }
    CurveStep step = step_onward(*here.point, forward_sign, reach, 1);
    step.until = step.share > 0 ? 1 : least_share;
    if (here->at.parameter == step.until) {
      break;
    }
    here = co_await step_to_first_limit(coordinator, here.point, step);
  }
  co_return CheckedPoint{};
}

}  // namespace

Task<CheckedPoint> pivot_from_drawn_states(Coordinator& coordinator, const CheckedPoint& from, std::uint64_t draw) {
  const CheckedPoint start = co_await coordinator.begin(from->at, true, draw);
  co_return co_await pivot(coordinator, start, start ? start->sign : 0, 0);
}

Task<CheckedPoint> pivot_backward(Coordinator& coordinator, const CheckedPoint& from) {
  return pivot(coordinator, from, -from->sign, -1);
}

}  // namespace tieline::solver
