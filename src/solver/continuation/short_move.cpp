#include "solver/continuation/short_move.hpp"

#include "solver/continuation/constants.hpp"

namespace tieline::solver {

std::optional<Interior> after_short_move(Interior area, std::span<const double> boundary) {
  const int sign = area.sign();
  double moved = 0;
  double last_stride = 0;
  for (int step = 0; step < continuation::most_corrections; ++step) {
    const double residual_pu = area.residual_pu();
    const double stride = area.follow(boundary);
    moved += stride;
    if (!(moved < continuation::short_move)) {
      return std::nullopt;
    }
    area.place(boundary);
    area.evaluate();
    const std::vector<Breach> breaches = area.breaches();
    // The first step's residuals come from curvature, and each later step shrinks them as it does the next step.
    const double next_stride = stride * (step == 0 ? 1 : area.residual_pu() / residual_pu);
    const bool is_solved = breaches.empty() && area.is_balanced() && !(next_stride >= continuation::last_interior_step);
    const bool is_slow = step > 1 && stride > continuation::least_contraction * last_stride;
    last_stride = stride;
    if (!breaches.empty()) {
      std::vector<Mode> modes = area.state().modes;
      for (const Breach& breach : breaches) {
        modes[breach.bus] = breach.wanted;
      }
      area.switch_and_refactor(std::move(modes));
      last_stride = continuation::short_move;
    }
    if (const bool stalls = is_slow && !is_solved && breaches.empty();
        stalls || !area.is_within(continuation::driver_refactor_distance, *area.tangent().state)) {
      area.refactor_moved(stalls ? 0 : continuation::driver_refactor_distance);
      last_stride = continuation::short_move;
    }
    if (area.sign() != sign) {
      return std::nullopt;
    }
    if (is_solved) {
      return area;
    }
  }
  return std::nullopt;
}

}  // namespace tieline::solver
