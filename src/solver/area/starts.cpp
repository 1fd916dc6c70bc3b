#include "solver/area/starts.hpp"

#include <cmath>
#include <numbers>

#include "solver/area/limits.hpp"

namespace tieline::solver {
namespace {

constexpr int most_spreading_sweeps = 50;

/// Gives one end of a line the voltage at which no current would pass its series impedance.
void carry_over(const Line& line, bool to_end, State& state) {
  const Node known = to_end ? line.from : line.to;
  const Node other = to_end ? line.to : line.from;
  const Complex ratio = to_end ? -line.y_tf / line.y_tt : -line.y_tt / line.y_tf;
  state.vm[other] = state.vm[known] * std::clamp(std::abs(ratio), 0.5, 2.0);
  state.va[other] = state.va[known] + std::arg(ratio);
}

void seed_x_nodes(const Network& network, State& state) {
  for (const Line& line : std::span(network.lines).subspan(network.branch_count)) {
    carry_over(line, true, state);
  }
}

}  // namespace

State stored_state(const grid::Grid& grid, const Network& network) {
  State state = flat_state(network);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const double vm = state.vm[bus] = grid.buses[bus].vm_pu > 0.1 ? grid.buses[bus].vm_pu : 1;
    state.va[bus] = grid.buses[bus].va_deg * std::numbers::pi / 180;
    if (const Plant& plant = network.buses[bus].plant; plant.regulates) {
      constexpr double band = set_point_tolerance_pu;
      if (plant.scheduled.imag() > plant.q_max - band && vm < plant.set_point - band) {
        state.modes[bus] = Mode::at_q_max;
      } else if (plant.scheduled.imag() < plant.q_min + band && vm > plant.set_point + band) {
        state.modes[bus] = Mode::at_q_min;
      }
    }
  }
  seed_x_nodes(network, state);
  return state;
}

State seeded_state(const Seed& seed, const Network& network, const State& stored) {
  State state = seed.state;
  state.slack = 0;
  std::vector<std::uint8_t> known = seed.energised;
  bool spreading = false;
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (known[bus] == 0) {
      state.vm[bus] = stored.vm[bus];
      state.va[bus] = stored.va[bus];
      spreading = spreading || network.energised[bus] != 0;
    }
  }
  for (int sweep = 0; spreading && sweep < most_spreading_sweeps; ++sweep) {
    spreading = false;
    for (const Line& line : std::span(network.lines).first(network.branch_count)) {
      if (line.live && known[line.from] != known[line.to]) {
        carry_over(line, known[line.from] != 0, state);
        known[line.from] = known[line.to] = 1;
        spreading = true;
      }
    }
  }
  seed_x_nodes(network, state);
  return state;
}

State flat_state(const Network& network) {
  State state{.vm = std::vector(network.node_count(), 1.0), .va = std::vector(network.node_count(), 0.0)};
  release(network, state);
  return state;
}

void release(const Network& network, State& state) {
  state.modes.assign(network.bus_count(), Mode::scheduled);
  fit_modes(network, state.modes);
}

grid::Grid ramped(grid::Grid grid, double ramp) {
  for (grid::Bus& bus : grid.buses) {
    for (double* value : {&bus.pd_mw, &bus.qd_mvar, &bus.gs_mw, &bus.bs_mvar}) {
      *value *= ramp;
    }
  }
  for (grid::Generator& generator : grid.generators) {
    generator.pg_mw *= ramp;
    generator.qg_mvar *= ramp;
    generator.vg_pu = std::lerp(1.0, generator.vg_pu, ramp);
  }
  for (grid::DcTerminal& terminal : grid.dc_terminals) {
    terminal.p_mw *= ramp;
    terminal.q_mvar *= ramp;
  }
  const auto ramp_circuit = [ramp](grid::Circuit& circuit) {
    circuit.b_pu *= ramp;
    circuit.shift_deg *= ramp;
    circuit.tap = std::lerp(1.0, circuit.tap, ramp);
  };
  for (grid::Branch& branch : grid.branches) {
    ramp_circuit(branch.circuit);
  }
  for (grid::HalfTie& tie : grid.ties) {
    ramp_circuit(tie.circuit);
  }
  return grid;
}

}  // namespace tieline::solver
