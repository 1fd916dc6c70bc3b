#include "solver/batch/schedule.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "solver/batch/batches.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

// The pattern's pivots are in postorder, so a run of them is a neighbourhood.
constexpr int pivots_in_a_run = 256;

/// By node. A snapshot may start any unit, and give any DC terminal a setpoint.
std::vector<bool> find_stations(const grid::Grid& grid) {
  std::vector<bool> is_station(grid.buses.size() + grid.ties.size());
  for (const grid::Generator& generator : grid.generators) {
    is_station[generator.bus] = true;
  }
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    is_station[terminal.bus] = true;
  }
  return is_station;
}

/// The pivots and X-nodes that a pivot's row reaches.
int parent_of(const Pattern& pattern, int pivot) {
  const auto reach = pattern.reach(pivot);
  return reach.empty() || reach.front() >= pattern.interior_count() ? -1 : reach.front();
}

/// By pivot: the stations, their neighbours, the buses that they regulate, and the ancestors of all.
std::vector<bool> find_trunk(const grid::Grid& grid, const Layout& layout) {
  const Pattern& pattern = *layout.pattern;
  const std::vector<bool> is_station = find_stations(grid);
  std::vector<bool> in_trunk(pattern.node_count());
  for (Node node = 0; node < pattern.node_count(); ++node) {
    in_trunk[pattern.position_of(node)] = is_station[node];
  }
  for (const auto& [from, to] : layout.edges) {
    if (is_station[from] || is_station[to]) {
      in_trunk[pattern.position_of(from)] = in_trunk[pattern.position_of(to)] = true;
    }
  }
  for (const grid::Controller& controller : grid.controllers) {
    in_trunk[pattern.position_of(controller.regulated)] = true;
  }
  in_trunk.resize(pattern.interior_count());
  for (int pivot = 0; pivot < pattern.interior_count(); ++pivot) {
    if (const int parent = parent_of(pattern, pivot); parent >= 0 && in_trunk[pivot]) {
      in_trunk[parent] = true;
    }
  }
  return in_trunk;
}

/// By pivot: the one that it is solved together with, or -1.
std::vector<int> find_twins(const Pattern& pattern, const std::vector<bool>& in_trunk) {
  constexpr std::size_t shortest_row = 3;
  std::vector<int> twins(pattern.interior_count(), -1);
  for (int pivot = 0; pivot < pattern.interior_count(); ++pivot) {
    const int parent = parent_of(pattern, pivot);
    const std::size_t length = pattern.reach(pivot).size();
    if (in_trunk[pivot] && parent >= 0 && twins[pivot] < 0 && twins[parent] < 0 && length >= shortest_row &&
        length == pattern.reach(parent).size() + 1 && pivot / pivots_in_a_run == parent / pivots_in_a_run) {
      twins[pivot] = parent;
      twins[parent] = pivot;
    }
  }
  return twins;
}

/// Within a run, rows of one height do not wait for each other, and those of one length stand together.
std::vector<int> sorted_pivots(const Pattern& pattern, const std::vector<bool>& in_trunk, std::span<const int> twins) {
  const auto run_of = [&](int pivot) { return std::pair(in_trunk[pivot], pivot / pivots_in_a_run); };
  std::vector<int> heights(pattern.interior_count());
  for (int pivot = 0; pivot < pattern.interior_count(); ++pivot) {
    if (const int parent = parent_of(pattern, pivot); parent >= 0 && run_of(parent) == run_of(pivot)) {
      heights[parent] = std::max(heights[parent], heights[pivot] + (twins[pivot] == parent ? 0 : 1));
    }
  }
  std::vector<int> pivots(pattern.node_count());
  std::iota(pivots.begin(), pivots.end(), 0);
  std::ranges::sort(std::span(pivots).first(heights.size()), {}, [&](int pivot) {
    const int last = std::max(pivot, twins[pivot]);
    return std::tuple(run_of(last), heights[last], twins[last] >= 0, pattern.reach(last).size(), last, pivot);
  });
  return pivots;
}

}  // namespace

SolveOrder::SolveOrder(const grid::Grid& grid, const Layout& layout)
    : bus_count(layout.pattern->interior_count()), node_count(layout.pattern->node_count()), position_of(node_count) {
  const Pattern& pattern = *layout.pattern;
  const std::vector<bool> in_trunk = find_trunk(grid, layout);
  trunk_start = static_cast<int>(std::ranges::count(in_trunk, false));
  Run run{0, 0, trunk_start, trunk_start};
  for (int first = 0; first < bus_count; first += pivots_in_a_run) {
    const int size = std::min(pivots_in_a_run, bus_count - first);
    const auto trunk = static_cast<int>(std::count(in_trunk.begin() + first, in_trunk.begin() + first + size, true));
    run = runs.emplace_back(run.end_twig, run.end_twig + size - trunk, run.end_trunk, run.end_trunk + trunk);
  }
  const std::vector<int> twins = find_twins(pattern, in_trunk);
  const std::vector<int> pivots = sorted_pivots(pattern, in_trunk, twins);
  for (const int pivot : pivots) {
    position_of[pattern.node_at(pivot)] = static_cast<int>(node_at.size());
    node_at.push_back(pattern.node_at(pivot));
  }
  for (int position = 0; position < bus_count; ++position) {
    const Node bus = node_at[position];
    for (const int pivot : pattern.reach(pivots[position])) {
      const Node node = pattern.node_at(pivot);
      above.entries.push_back(position_of[node]);
      couplings.push_back({pattern.slot(bus, node), pattern.slot(node, bus)});
    }
    above.close_row();
    interior_ends.push_back(
        above.starts[position] +
        static_cast<int>(std::ranges::count_if(above[position], [this](int other) { return other < bus_count; })));
    is_twin.push_back(twins[pivots[position]] >= 0 ? 1 : 0);
    parents.push_back(parent_of(pattern, pivots[position]) < 0 ? -1 : above[position].front());
  }
}

EvaluationOrder::EvaluationOrder(const grid::Grid& grid, const Layout& layout, const SolveOrder& solves)
    : arrival_of(solves.node_count, -1), equation_of(solves.node_count) {
  const Pattern& pattern = *layout.pattern;
  std::vector<std::vector<Node>> adjacent = neighbours_of(solves.node_count, layout.edges);
  for (std::vector<Node>& list : adjacent) {
    sort_unique(list);
  }
  const std::vector<bool> is_station = find_stations(grid);
  std::iota(arrival_of.begin() + solves.bus_count, arrival_of.end(), solves.bus_count);
  const auto arrive = [&](Node node) {
    if (arrival_of[node] < 0) {
      arrival_of[node] = static_cast<int>(arrivals.size());
      arrivals.push_back(solves.position_of[node]);
    }
    return arrival_of[node];
  };
  const auto add_equation = [&](Node node) {
    equation_of[node] = static_cast<int>(equations.size());
    equations.push_back({solves.position_of[node], arrive(node)});
    std::ranges::transform(adjacent[node], std::back_inserter(neighbours.entries), arrive);
    neighbours.close_row();
  };

  for (int first = 0; first < solves.bus_count; first += pivots_in_a_stage) {
    std::vector<Node> buses;
    for (int pivot = first; pivot < std::min(first + pivots_in_a_stage, solves.bus_count); ++pivot) {
      buses.push_back(pattern.node_at(pivot));
    }
    std::ranges::stable_sort(buses, {}, [&](Node bus) { return std::pair(is_station[bus], adjacent[bus].size()); });
    std::ranges::for_each(buses, add_equation);
    const auto loads = std::ranges::count_if(buses, [&](Node bus) { return !is_station[bus]; });
    stages.push_back(
        {static_cast<int>(arrivals.size()), first + static_cast<int>(loads), static_cast<int>(equations.size())});
  }
  for (Node x_node = solves.bus_count; x_node < solves.node_count; ++x_node) {
    add_equation(x_node);
  }

  const auto entry_of = [&](Node near, Node far) {
    return neighbours.starts[equation_of[near]] +
           static_cast<int>(std::ranges::lower_bound(adjacent[near], far) - adjacent[near].begin());
  };
  for (const auto& [from, to] : layout.edges) {
    line_ends.emplace_back(equation_of[from], equation_of[to]);
    entries.push_back(from == to ? std::nullopt : std::optional(Entries{entry_of(from, to), entry_of(to, from)}));
  }
}

std::shared_ptr<const Schedule> schedule_lanes(const grid::Grid& grid, const Layout& layout) {
  return std::make_shared<const Schedule>(grid, layout);
}

}  // namespace tieline::solver
