#include "solver/area/unit_outputs.hpp"

#include <cmath>
#include <map>

#include "solver/area/equations.hpp"

namespace tieline::solver {
namespace {

/// Files write "no limit" as any huge number. Beside a wider range than this, an output would be lost in rounding.
constexpr double widest_range_pu = 1e9;

/// Each unit goes as far through its range as the others. If a range is unlimited, each makes the same, as far as its
/// limits allow.
std::vector<double> share_reactive(std::span<const Unit* const> units, const Plant& plant, double total) {
  const double range = plant.q_max - plant.q_min;
  std::vector<double> shares;
  const auto fill = [&](const auto& share_of) {
    shares.clear();
    double sum = 0;
    for (const Unit* unit : units) {
      sum += shares.emplace_back(share_of(*unit));
    }
    return sum;
  };
  if (range < widest_range_pu) {
    const double part = range > 0 ? std::clamp((total - plant.q_min) / range, 0.0, 1.0) : 0;
    fill([&](const Unit& unit) { return std::lerp(unit.q_min, unit.q_max, part); });
    return shares;
  }
  constexpr int halvings = 80;
  double level = 0;
  for (int halving = 0; halving < halvings; ++halving) {
    const double sum = fill([&](const Unit& unit) { return std::max(unit.q_min, std::min(level, unit.q_max)); });
    level += std::ldexp(sum < total ? 1 : -1, 24 - halving);
  }
  return shares;
}

}  // namespace

std::vector<Complex> unit_powers(const Network& network, const State& state, std::span<const Complex> voltages,
                                 std::span<const Complex> stand_ins) {
  std::vector<Complex> outputs(network.units.size());
  std::map<Node, std::vector<const Unit*>> regulating;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (const Unit& unit = network.units[index]; unit.running) {
      outputs[index] = unit.scheduled + unit.move(state.slack);
      if (state.modes[unit.bus] != Mode::scheduled) {
        regulating[unit.bus].push_back(&unit);
      }
    }
  }
  std::vector<Complex> powers = node_powers(network, voltages);
  for (std::size_t bus = 0; bus < stand_ins.size(); ++bus) {
    powers[bus] -= stand_ins[bus];
  }
  for (const auto& [node, units] : regulating) {
    const Bus& bus = network.buses[node];
    const Mode mode = state.modes[node];
    const double total = mode == Mode::holding ? (powers[node] + bus.load).imag() : given_reactive(bus.plant, mode);
    const std::vector<double> shares = share_reactive(units, bus.plant, total);
    for (std::size_t place = 0; place < units.size(); ++place) {
      outputs[units[place] - network.units.data()].imag(shares[place]);
    }
  }
  return outputs;
}

}  // namespace tieline::solver
