#include "solver/area/flow_sketch.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "solver/area/equations.hpp"
#include "solver/results/constants.hpp"

namespace tieline::solver {
namespace {

/// Scattered between -1 and 1. They are part of the stored format.
double weight_of(std::size_t sum, std::size_t row) {
  constexpr std::array<std::uint32_t, 3> multipliers{0x9E3779B9, 0x6A09E667, 0xBB67AE85};
  const auto place = static_cast<std::uint32_t>(row + 1);
  return static_cast<std::int32_t>(place * place * multipliers[sum]) * 0x1p-31;
}

Complex flow_at_x_node(const Line& half, const State& state) {
  const auto terminal = [&](Node node) { return Terminal{std::polar(state.vm[node], state.va[node]), state.vm[node]}; };
  return half.live ? end_flow(half.y_tt, half.y_tf, terminal(half.to), terminal(half.from)).power : 0;
}

}  // namespace

FlowSketch sketch_of(std::span<const double> flow_changes_pu) {
  std::array<double, 3> totals{};
  for (std::size_t row = 0; row < flow_changes_pu.size(); ++row) {
#pragma GCC unroll 3
    for (std::size_t sum = 0; sum < totals.size(); ++sum) {
      totals[sum] += weight_of(sum, row) * flow_changes_pu[row];
    }
  }
  return {static_cast<float>(totals[0]), static_cast<float>(totals[1]), static_cast<float>(totals[2])};
}

std::vector<double> flow_changes_of(const Network& network, const State& state, const BaseSolution& base) {
  std::vector<double> changes;
  for (const int tie : live_ties(base.network)) {
    const int line = network.branch_count + tie;
    const Complex change =
        flow_at_x_node(network.lines[line], state) - flow_at_x_node(base.network.lines[line], base.state);
    changes.insert(changes.end(), {change.real(), change.imag()});
  }
  return changes;
}

std::vector<Pair> sketch_weights(std::size_t sum, const Network& network, const BaseSolution& base) {
  std::vector<Pair> weights(network.node_count());
  for (std::size_t place = 0; const int tie : live_ties(base.network)) {
    if (network.lines[network.branch_count + tie].live) {
      weights[network.bus_count() + tie] = {weight_of(sum, 2 * place), weight_of(sum, 2 * place + 1)};
    }
    ++place;
  }
  return weights;
}

bool resonates(const BaseSolution& base) {
  for (std::size_t sum = 0; sum < FlowSketch().size(); ++sum) {
    std::vector<Pair> slopes = sketch_weights(sum, base.network, base);
    base.factors.sensitivities(slopes);
    for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
      const double by_q = base.state.modes[bus] == Mode::holding ? 0 : slopes[bus].q;
      if (std::max(std::abs(slopes[bus].p), std::abs(by_q)) > reading::resonant_gain) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace tieline::solver
