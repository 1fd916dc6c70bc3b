#include "solver/continuation/relaxation.hpp"

#include <algorithm>
#include <cmath>

#include "solver/constants.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

Task<CheckedPoint> step_from(Coordinator& coordinator, const CheckedPoint& from, double share, double length,
                             bool may_jump = true) {
  peer::NewtonStep step;
  step.set_length(length);
  step.set_droops(true);
  return coordinator.step_in_lockstep(from.point, share, std::move(step), may_jump);
}

enum class Goal : std::uint8_t { upper_root, any_root, nearby_root };

Task<Verdict> relax(Coordinator& coordinator, CheckedPoint start, double share, Tolerance tolerance, Goal goal) {
  const bool stays_near = goal == Goal::nearby_root;
  CheckedPoint here = co_await step_from(coordinator, start, share, 0);
  double allowed = 1;
  for (int long_steps = 0;
       here && std::isfinite(here->distance) && long_steps < relaxation::most_long_steps && coordinator.has_budget();) {
    const double corrector = here->length_of(0);
    if (here.all(&Answer::is_near) && corrector < continuation::same_place && !here.any(&Answer::wants_switching)) {
      const bool gives_lower_roots = goal == Goal::any_root;
      co_return co_await solve_briefly(coordinator, std::move(here), share, tolerance, gives_lower_roots);
    }
    CheckedPoint next = co_await step_from(coordinator, here, share,
                                           allowed * std::min(1.0, relaxation::longest_step / corrector), !stays_near);
    long_steps = std::max(0, long_steps + (next && next.all(&Answer::is_near) ? -1 : 1));
    if (stays_near && (!next || next.any(&Answer::has_jumped))) {
      break;
    }
    if (next) {
      here = std::move(next);
      allowed = 1;
    } else {
      allowed *= (next.allowed_length > 0 ? next.allowed_length : 1) / 2;
    }
  }
  co_return Verdict{};
}

}  // namespace

Task<Verdict> relax(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  return relax(coordinator, std::move(start), 1, tolerance, Goal::upper_root);
}

Task<Verdict> relax_to_any_root(Coordinator& coordinator, CheckedPoint start, double share, Tolerance tolerance) {
  return relax(coordinator, std::move(start), share, tolerance, Goal::any_root);
}

Task<Verdict> relax_nearby(Coordinator& coordinator, CheckedPoint start, double share, Tolerance tolerance) {
  return relax(coordinator, std::move(start), share, tolerance, Goal::nearby_root);
}

}  // namespace tieline::solver
