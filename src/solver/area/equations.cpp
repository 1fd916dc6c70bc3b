#include "solver/area/equations.hpp"

#include <cmath>

namespace tieline::solver {
namespace {

constexpr int rows_ahead = 8;

/// A bus that is `holding` its voltage has no equation for Q.
void add(Block& block, const Block& more, bool holding) {
  block.p_by_angle += more.p_by_angle;
  block.p_by_magnitude += more.p_by_magnitude;
  block.q_by_angle += holding ? 0 : more.q_by_angle;
  block.q_by_magnitude += holding ? 0 : more.q_by_magnitude;
}

void add_by_magnitude(Block& block, Complex power) {
  block.p_by_magnitude += power.real();
  block.q_by_magnitude += power.imag();
}

}  // namespace

Layout::Layout(const grid::Grid& grid) {
  const int bus_count = static_cast<int>(grid.buses.size());
  edges.reserve(grid.branches.size() + grid.ties.size());
  for (const grid::Branch& branch : grid.branches) {
    edges.emplace_back(branch.from, branch.to);
  }
  int node_count = bus_count;
  for (const grid::HalfTie& tie : grid.ties) {
    edges.emplace_back(tie.bus, node_count++);
  }
  pattern = std::make_shared<const Pattern>(node_count, bus_count, edges);
  std::vector<std::vector<End>> by_node(node_count);
  for (int line = 0; const auto& [from, to] : edges) {
    by_node[from].push_back({line, to, pattern->slot(from, to), true});
    by_node[to].push_back({line++, from, pattern->slot(to, from), false});
  }
  first_ends.push_back(0);
  for (int position = 0; position < node_count; ++position) {
    const std::vector<End>& here = by_node[pattern->node_at(position)];
    ends.insert(ends.end(), here.begin(), here.end());
    first_ends.push_back(static_cast<int>(ends.size()));
  }
}

std::vector<Complex> phasors(const State& state) {
  std::vector<Complex> voltages(state.vm.size());
  for (std::size_t node = 0; node < voltages.size(); ++node) {
    voltages[node] = state.vm[node] * Complex(std::cos(state.va[node]), std::sin(state.va[node]));
  }
  return voltages;
}

std::pair<Complex, Complex> line_flows(const Line& line, std::span<const Complex> voltages) {
  if (!line.live) {
    return {};
  }
  const Complex from = voltages[line.from];
  const Complex to = voltages[line.to];
  return {from * std::conj(line.y_ff * from + line.y_ft * to), to * std::conj(line.y_tf * from + line.y_tt * to)};
}

std::vector<Complex> node_powers(const Network& network, std::span<const Complex> voltages) {
  std::vector<Complex> sums(network.node_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    sums[bus] = network.buses[bus].shunt * voltages[bus];
  }
  for (const Line& line : network.lines) {
    if (line.live) {
      sums[line.from] += line.y_ff * voltages[line.from] + line.y_ft * voltages[line.to];
      sums[line.to] += line.y_tf * voltages[line.from] + line.y_tt * voltages[line.to];
    }
  }
  for (Node node = 0; node < network.node_count(); ++node) {
    sums[node] = voltages[node] * std::conj(sums[node]);
  }
  return sums;
}

double given_reactive(const Plant& plant, Mode mode) {
  if (mode == Mode::scheduled) {
    return plant.scheduled.imag();
  }
  return mode == Mode::at_q_max ? plant.q_max : plant.q_min;
}

std::vector<Complex> relief_at(const Network& network, const State& state, std::span<const double> reactive) {
  std::vector<Complex> relief = node_powers(network, phasors(state));
  relief.resize(network.bus_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Plant& plant = network.buses[bus].plant;
    relief[bus] += network.buses[bus].load;
    const double held =
        std::max(plant.q_min, std::min(reactive.empty() ? relief[bus].imag() : reactive[bus], plant.q_max));
    relief[bus] -= Complex(0, is_held(state, bus) ? held : given_reactive(plant, state.modes[bus]));
  }
  for (const Unit& unit : network.units) {
    relief[unit.bus] -= unit.running ? unit.scheduled.real() + unit.move(state.slack) : 0;
  }
  return relief;
}

std::vector<double> slack_slopes(const Network& network, double slack) {
  std::vector<double> slopes(network.bus_count());
  for (const Unit& unit : network.units) {
    if (unit.running) {
      slopes[unit.bus] -= unit.slope(slack);
    }
  }
  return slopes;
}

BorderedLu::RowFiller jacobian_rows(const Layout& layout, const Network& network, const State& state,
                                    std::span<const Complex> voltages, std::optional<Node> anchor,
                                    std::span<const Pair> residuals) {
  return [&layout, &network, &state, voltages, anchor, residuals](int position, std::span<Block> blocks) {
    const Pattern& pattern = *layout.pattern;
    // The pivots' order is not the model's, so the processor cannot see these coming.
    if (const int later = position + rows_ahead; later < network.bus_count()) {
      __builtin_prefetch(&network.buses[pattern.node_at(later)].shunt);
      for (const Layout::End& end : layout.ends_of_row(later)) {
        __builtin_prefetch(&network.lines[end.line].y_ff);
        __builtin_prefetch(&network.lines[end.line].live);
        __builtin_prefetch(&voltages[end.far]);
        __builtin_prefetch(&state.vm[end.far]);
      }
    }
    const Node node = pattern.node_at(position);
    const bool is_bus = node < network.bus_count();
    const bool holding = is_bus && is_held(state, node);
    const Terminal near{voltages[node], state.vm[node]};
    Block own;
    for (const Layout::End& end : layout.ends_of_row(position)) {
      if (const Line& line = network.lines[end.line]; line.live) {
        const EndFlow flow = end_flow(line, end, near, {voltages[end.far], state.vm[end.far]});
        add(blocks[end.slot], flow.by_far, holding);
        add(own, flow.by_near, holding);
      }
    }
    Block& block = blocks[pattern.diagonal_slots()[position]];
    add(block, own, false);
    if (is_bus) {
      add_by_magnitude(block, 2 * near.vm * std::conj(network.buses[node].shunt));
      if (!residuals.empty()) {
        add_by_magnitude(block, -Complex(residuals[node].p, residuals[node].q) / near.vm);
      }
      if (network.energised[node] == 0) {
        block = {1, 0, 0, 1};
      } else if (holding) {
        block.q_by_magnitude = 1;
      }
    }
    if (node == anchor) {
      block.p_by_angle += 1 + 2 * std::abs(block.p_by_angle);
    }
  };
}

}  // namespace tieline::solver
