#include "solver/area/drawn_start.hpp"

#include <cmath>
#include <random>

#include "solver/continuation/constants.hpp"

namespace tieline::solver {

void relieve_in_drawn_states(Problem& problem, std::uint64_t draw) {
  // The standard fixes the engine's output, but not that of the distributions.
  std::mt19937_64 engine(draw);
  const auto between = [&](double low, double high) {
    return std::lerp(low, high, std::ldexp(static_cast<double>(engine() >> 11), -53));
  };
  const Network& network = *problem.network;
  State& start = problem.start;
  const double at_limits = between(continuation::least_share_at_limits, 1);
  std::vector<double> reactive(network.bus_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Plant& plant = network.buses[bus].plant;
    const Mode limit = between(0, 1) < 0.5 ? Mode::at_q_max : Mode::at_q_min;
    start.modes[bus] = between(0, 1) < at_limits ? limit : Mode::holding;
    reactive[bus] = std::isinf(plant.q_max - plant.q_min) ? 0 : between(plant.q_min, plant.q_max);
  }
  fit_modes(network, start.modes);
  relieve(problem, reactive);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (const Mode mode = start.modes[bus]; mode == Mode::at_q_max || mode == Mode::at_q_min) {
      const double clearance = between(0, continuation::widest_clearance_pu);
      problem.set_point_relief[bus] =
          start.vm[bus] - network.buses[bus].plant.set_point + (mode == Mode::at_q_max ? clearance : -clearance);
    }
  }
}

}  // namespace tieline::solver
