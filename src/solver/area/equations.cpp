#include "solver/area/equations.hpp"

#include <cmath>

#include "solver/algebra/vectors.hpp"
#include "solver/controls/group_equations.hpp"

namespace tieline::solver {

namespace {

double made_by(const Plant& plant, Mode mode, double wanted) {
  return mode == Mode::holding ? std::max(plant.q_min, std::min(wanted, plant.q_max)) : given_reactive(plant, mode);
}

Layout layout_of(const grid::Grid& grid) {
  std::vector<std::pair<Node, Node>> edges;
  const int bus_count = static_cast<int>(grid.buses.size());
  edges.reserve(grid.branches.size() + grid.ties.size());
  for (const grid::Branch& branch : grid.branches) {
    edges.emplace_back(branch.from, branch.to);
  }
  int node_count = bus_count;
  for (const grid::HalfTie& tie : grid.ties) {
    edges.emplace_back(tie.bus, node_count++);
  }
  auto pattern = std::make_shared<const Pattern>(node_count, bus_count, edges, controller_nodes(grid));
  return {std::move(edges), std::move(pattern)};
}

}  // namespace

Layout::Layout(const grid::Grid& grid) : Layout(layout_of(grid)) {}

Layout::Layout(std::vector<std::pair<Node, Node>> given_edges, std::shared_ptr<const Pattern> given_pattern)
    : edges(std::move(given_edges)), pattern(std::move(given_pattern)) {
  const int node_count = pattern->node_count();
  std::vector<std::vector<End>> by_node(node_count);
  for (int line = 0; const auto& [from, to] : edges) {
    by_node[from].push_back({line, to, pattern->slot(from, to), true});
    by_node[to].push_back({line++, from, pattern->slot(to, from), false});
  }
  end_ranges.resize(node_count);
  for (const int position : pattern->factoring_order()) {
    const std::vector<End>& here = by_node[pattern->node_at(position)];
    end_ranges[position] = {ends.size(), ends.size() + here.size()};
    ends.insert(ends.end(), here.begin(), here.end());
  }
}

std::vector<Complex> phasors(const State& state) {
  return from_polar(state.vm, state.va);
}

std::pair<Complex, Complex> line_flows(const Line& line, std::span<const Complex> voltages) {
  return line_flows(line, voltages[line.from], voltages[line.to]);
}

std::pair<Complex, Complex> line_flows(const Line& line, Complex from, Complex to) {
  if (!line.live) {
    return {};
  }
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
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (const Complex current = network.buses[bus].current; current != 0.0) {
      sums[bus] += current * std::sqrt(std::norm(voltages[bus]));
    }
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
  const GroupOutputs outputs(network, state.vm, [&](const VoltageGroup& group) {
    Plant limits;
    for (const GroupMember& member : group.members) {
      limits.q_min += member.least(state.vm[member.bus]);
      limits.q_max += member.most(state.vm[member.bus]);
    }
    return made_by(limits, state.modes[group.controller],
                   reactive.empty() ? drawn_from(network, group, relief) : reactive[group.controller]);
  });
  outputs.move_to_controllers(relief);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Plant& plant = network.buses[bus].plant;
    relief[bus] += network.buses[bus].load;
    const double made = made_by(plant, state.modes[bus], reactive.empty() ? relief[bus].imag() : reactive[bus]);
    relief[bus] = plant.group < 0 ? relief[bus] - Complex(0, made) : 0;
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

}  // namespace tieline::solver
