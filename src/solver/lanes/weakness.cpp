#include "solver/lanes/weakness.hpp"

#include <cmath>

#include "solver/lanes/kernels.hpp"

namespace tieline::solver {

float magnification_of(const Tables& tables) {
  const Kernels& kernels = kernels_for(fewest_lanes);
  LinearLanes linear(tables, fewest_lanes);
  linear.halfway.clear_from(0);
  linear.steps.clear_from(tables.bus_count);
  for (const Tables::Regulator& regulator : tables.regulators) {
    linear.halfway(regulator.position, 1, 0) = regulator.mode == Mode::holding ? 1 : 0;
  }
  for (int x_node = tables.bus_count; x_node < tables.node_count; ++x_node) {
    linear.steps(x_node, 1, 0) = 1;
  }
  kernels.forward(tables, linear);
  kernels.backward(tables, 0, tables.bus_count, linear);
  float most = 1;
  for (int bus = 0; bus < tables.bus_count; ++bus) {
    most = std::max(most, std::abs(linear.steps(bus, 1, 0)));
  }
  return most;
}

}  // namespace tieline::solver
