#include "solver/area/unit_outputs.hpp"

#include <cmath>
#include <map>

#include "solver/area/equations.hpp"
#include "solver/controls/group_equations.hpp"

namespace tieline::solver {
namespace {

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
  if (range < widest_reactive_range_pu) {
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

/// Gives the units of a group's member their reactive outputs. `drawn` is what the network takes from them.
void share_member(const Network& network, const State& state, const VoltageGroup& group, const GroupMember& member,
                  double drawn, std::span<Complex> outputs) {
  const double vm = state.vm[member.bus];
  std::vector<int> indices;
  for (std::size_t place = 0; place < group.units.size(); ++place) {
    if (group.hosts[place] == member.bus) {
      indices.push_back(group.units[place]);
    }
  }
  std::vector<Unit> at_voltage(indices.size());
  std::vector<const Unit*> units;
  for (const int index : indices) {
    Unit& unit = at_voltage[units.size()] = network.units[index];
    unit.q_min *= unit.is_compensator ? vm * vm : 1;
    unit.q_max *= unit.is_compensator ? vm * vm : 1;
    units.push_back(&unit);
  }
  const Plant plant{.q_min = member.least(vm), .q_max = member.most(vm)};
  const Mode mode = state.modes[group.controller];
  auto index = indices.begin();
  for (const double share : share_reactive(units, plant, mode == Mode::holding ? drawn : given_reactive(plant, mode))) {
    outputs[*index++].imag(share);
  }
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
  for (const VoltageGroup& group : network.groups) {
    for (const GroupMember& member : group.members) {
      share_member(network, state, group, member, drawn_from(network, member, powers), outputs);
    }
  }
  return outputs;
}

std::vector<Complex> shared_across_switches(const Network& network, std::vector<Complex> outputs) {
  for (const VoltageGroup& group : network.groups) {
    for (std::vector<int> indices : group.unlimited_plants) {
      std::erase_if(indices, [&](int index) { return network.units[index].is_compensator; });
      std::vector<const Unit*> units;
      double total = 0;
      for (const int index : indices) {
        units.push_back(&network.units[index]);
        total += outputs[index].imag();
      }
      auto index = indices.begin();
      for (const double share : share_reactive(units, {.q_max = widest_reactive_range_pu}, total)) {
        outputs[*index++].imag(share);
      }
    }
  }
  return outputs;
}

std::vector<Complex> gathered_at_hosts(const Network& network, std::vector<Complex> outputs) {
  for (const VoltageGroup& group : network.groups) {
    for (std::size_t place = 0; place < group.units.size(); ++place) {
      if (const int guest = group.units[place]; network.units[guest].bus != group.hosts[place]) {
        const auto is_host = [&](int unit) {
          return network.units[unit].bus == group.hosts[place] && !network.units[unit].is_converter;
        };
        outputs[*std::ranges::find_if(group.units, is_host)] += Complex(0, outputs[guest].imag());
        outputs[guest].imag(0);
      }
    }
  }
  return outputs;
}

bool regulates_in_group(const Unit& unit, const State& state, double reactive) {
  const double at_one_pu = reactive / (unit.is_compensator ? state.vm[unit.bus] * state.vm[unit.bus] : 1);
  return unit.controller && state.modes[*unit.controller] == Mode::holding &&
         std::min(at_one_pu - unit.q_min, unit.q_max - at_one_pu) > interior_tolerance_pu;
}

}  // namespace tieline::solver
