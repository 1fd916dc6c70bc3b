#include "solver/area/starts.hpp"

#include <cmath>
#include <numbers>

#include "solver/controls/reactive_limits.hpp"

namespace tieline::solver {
namespace {

constexpr int most_spreading_sweeps = 50;

/// Gives one end of a line the voltage at which no current would pass its series impedance.
void carry_over(const Line& line, bool to_end, State& state) {
  const Node known = to_end ? line.from : line.to;
  const Node other = to_end ? line.to : line.from;
  state.vm[other] = state.vm[known] * std::clamp(to_end ? 1.0 / line.tap : line.tap, 0.5, 2.0);
  state.va[other] = state.va[known] + (to_end ? -line.shift_rad : line.shift_rad);
}

void seed_x_nodes(const Network& network, State& state) {
  for (const Line& line : std::span(network.lines).subspan(network.branch_count)) {
    carry_over(line, true, state);
  }
}

}  // namespace

State flat_state(const Network& network) {
  State state{std::vector(network.node_count(), 1.0), std::vector(network.node_count(), 0.0),
              std::vector(network.bus_count(), Mode::scheduled)};
  fit_modes(network, state.modes);
  return state;
}

State stored_state(const grid::Grid& grid, const Network& network) {
  State state = flat_state(network);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    state.vm[bus] = grid.buses[bus].vm_pu > 0.1 ? grid.buses[bus].vm_pu : 1;
    state.va[bus] = grid.buses[bus].va_deg * std::numbers::pi / 180;
    if (const Plant& plant = network.buses[bus].plant; plant.regulates) {
      const double vm = state.vm[network.regulated_by(bus)];  // Controllers come last.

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

State no_load_state(const Network& network, std::span<const double> voltages) {
  State state = flat_state(network);
  std::vector<std::vector<const Line*>> lines_at(network.node_count());
  for (const Line& line : network.lines) {
    if (line.live) {
      lines_at[line.from].push_back(&line);
      lines_at[line.to].push_back(&line);
    }
  }
  std::vector<Node> queue;
  std::vector<std::uint8_t> known(network.node_count());
  const auto reach = [&](Node node) {
    known[node] = 1;
    queue.push_back(node);
  };
  const std::vector<int> ties = live_ties(network);
  for (std::size_t place = 0; 2 * place < voltages.size(); ++place) {
    state.va[network.bus_count() + ties.at(place)] = voltages[2 * place];
    reach(network.bus_count() + ties[place]);
  }
  Node unreached = 0;
  for (int next = 0; next < network.node_count(); ++next) {
    for (; next == std::ssize(queue); ++unreached) {
      if (known[unreached] == 0) {
        reach(unreached);
      }
    }
    for (const Line* line : lines_at[queue[next]]) {
      if (const Node other = line->from == queue[next] ? line->to : line->from; known[other] == 0) {
        carry_over(*line, other == line->to, state);
        reach(other);
      }
    }
  }
  std::ranges::fill(state.vm, 1);
  return state;
}

double change_of_reference(std::span<const double> gaps_rad, double least_rad) {
  Complex sum;
  for (const double gap : gaps_rad) {
    sum += std::polar(1.0, gap);
  }
  return std::abs(std::arg(sum)) > least_rad ? std::arg(sum) : 0;
}

void turn_to_x_nodes(const Network& network, std::span<const double> voltages, State& state) {
  const std::vector<int> ties = live_ties(network);
  std::vector<double> gaps;
  for (std::size_t place = 0; place < ties.size() && 2 * place < voltages.size(); ++place) {
    gaps.push_back(voltages[2 * place] - state.va[network.bus_count() + ties[place]]);
  }
  // An X-node lies halfway between its two ends.
  const double turn = change_of_reference(gaps, least_change_of_reference_rad / 2);
  std::ranges::for_each(state.va, [turn](double& va) { va += turn; });
}

void spread_slack(Network& network, const Network& full) {
  for (std::size_t unit = 0; unit < network.units.size(); ++unit) {
    network.units[unit].weight = 0;
    network.units[unit].spread = full.units[unit].spread;
  }
}

grid::Grid ramped(grid::Grid grid, const State& no_load, double share) {
  for (grid::Bus& bus : grid.buses) {
    bus.current_load_mva *= share;
    for (double* value : {&bus.pd_mw, &bus.qd_mvar, &bus.gs_mw, &bus.bs_mvar}) {
      *value *= share;
    }
  }
  for (grid::Generator& generator : grid.generators) {
    generator.pg_mw *= share;
    generator.qg_mvar *= share;
    generator.vg_pu = std::lerp(1.0, generator.vg_pu, share);
  }
  for (grid::DcTerminal& terminal : grid.dc_terminals) {
    terminal.p_mw *= share;
    terminal.q_mvar *= share;
    terminal.vm_pu = terminal.vm_pu > 0 ? std::lerp(1.0, terminal.vm_pu, share) : terminal.vm_pu;
  }
  const auto ramp_circuit = [&](grid::Circuit& circuit, Node from, Node to) {
    const double across_deg = (no_load.va[from] - no_load.va[to]) * 180 / std::numbers::pi;
    for (double* shunt : circuit.shunts()) {
      *shunt *= share;
    }
    circuit.shift_deg = across_deg + share * std::remainder(circuit.shift_deg - across_deg, 360);
    circuit.tap = std::lerp(1.0, circuit.tap, share);
  };
  for (grid::Branch& branch : grid.branches) {
    ramp_circuit(branch.circuit, branch.from, branch.to);
  }
  Node x_node = static_cast<Node>(grid.buses.size());
  for (grid::HalfTie& tie : grid.ties) {
    ramp_circuit(tie.circuit, tie.bus, x_node++);
  }
  return grid;
}

}  // namespace tieline::solver
