#include "solver/controls/controllers.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "solver/area/disjoint_sets.hpp"
#include "solver/batch/rows.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// Buses that switches join, whether those are open or closed.
struct Stations {
  explicit Stations(const grid::Grid& grid) : sets(static_cast<int>(grid.buses.size())) {
    for (const grid::Branch& branch : grid.branches) {
      if (branch.circuit.is_switch) {
        sets.join(branch.from, branch.to);
      }
    }
    for (const Node bus : unit_buses(grid)) {
      plants[sets.find(bus)].insert(bus);
    }
  }

  DisjointSets sets;
  std::map<int, std::set<Node>> plants;  ///< By set: its buses that have a unit.
};

/// Units on several buses of a station are one plant, and so is any part of them that an outage leaves joined. The bus
/// with most branches comes first, since it outlasts the loss of any one unit.
std::vector<Node> buses_of_switched_plants(const grid::Grid& grid) {
  std::vector<Node> buses;
  if (std::ranges::none_of(grid.branches, [](const grid::Branch& branch) { return branch.circuit.is_switch; })) {
    return buses;
  }
  Stations stations(grid);
  std::vector<int> degrees(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    ++degrees[branch.from];
    ++degrees[branch.to];
  }
  std::vector<Node> hubs(grid.buses.size(), grid::no_row);
  for (Node bus = 0; bus < std::ssize(hubs); ++bus) {
    Node& hub = hubs[stations.sets.find(bus)];
    hub = hub == grid::no_row || degrees[bus] > degrees[hub] ? bus : hub;
  }
  for (const auto& [station, plant] : stations.plants) {
    if (plant.size() > 1) {
      buses.push_back(hubs[station]);
      buses.insert(buses.end(), plant.begin(), plant.end());
    }
  }
  return buses;
}

/// By controller: the buses that are its members in some state of the units and switches.
std::vector<std::vector<Node>> possible_members(const grid::Grid& grid, std::span<const grid::Controller> controllers) {
  auto [stations, plants] = Stations(grid);
  std::map<int, std::set<Node>> members = plants;
  for (const grid::Generator& unit : grid.generators) {
    const std::set<Node>& plant = plants[stations.find(unit.bus)];
    members[stations.find(unit.regulated_bus())].insert(plant.begin(), plant.end());
  }
  std::vector<std::vector<Node>> buses;
  for (const grid::Controller& controller : controllers) {
    const std::set<Node>& found = members[stations.find(controller.regulated)];
    buses.emplace_back(found.begin(), found.end());
  }
  return buses;
}

/// Finds paths of fewest closed branches.
class Paths {
 public:
  explicit Paths(const grid::Grid& grid) : reached_from_(grid.buses.size(), unreached) {
    std::vector<std::pair<int, Node>> ends;
    for (const grid::Branch& branch : grid.branches) {
      if (branch.circuit.in_service && grid.buses[branch.from].type != grid::BusType::isolated &&
          grid.buses[branch.to].type != grid::BusType::isolated) {
        ends.insert(ends.end(), {{branch.from, branch.to}, {branch.to, branch.from}});
      }
    }
    neighbours_ = by_row(static_cast<int>(grid.buses.size()), ends);
  }

  /// Adds the buses between two, if a path joins them.
  void add_between(Node from, Node to, std::vector<Node>& between) {
    std::vector<Node> queue{from};
    reached_from_[from] = from;
    for (std::size_t next = 0; next < queue.size() && reached_from_[to] == unreached; ++next) {
      for (const Node far : neighbours_[queue[next]]) {
        if (reached_from_[far] == unreached) {
          reached_from_[far] = queue[next];
          queue.push_back(far);
        }
      }
    }
    for (Node bus = reached_from_[to]; bus != unreached && bus != from; bus = reached_from_[bus]) {
      between.push_back(bus);
    }
    for (const Node bus : queue) {
      reached_from_[bus] = unreached;
    }
  }

 private:
  static constexpr Node unreached = -1;

  Rows<Node> neighbours_;
  std::vector<Node> reached_from_;
};

}  // namespace

std::vector<Node> unit_buses(const grid::Grid& grid) {
  std::vector<Node> buses;
  std::ranges::transform(grid.generators, std::back_inserter(buses), &grid::Generator::bus);
  std::ranges::transform(grid.dc_terminals, std::back_inserter(buses), &grid::DcTerminal::bus);
  return buses;
}

std::vector<grid::Controller> controllers_for(const grid::Grid& grid) {
  std::vector<grid::Controller> controllers;
  std::set<Node> known;
  const auto add = [&](Node regulated) {
    if (known.insert(regulated).second) {
      controllers.push_back({static_cast<Node>(grid.buses.size() + controllers.size()), regulated});
    }
  };
  for (const grid::Generator& unit : grid.generators) {
    if (unit.regulated_bus() != unit.bus) {
      add(unit.regulated_bus());
    }
    if (unit.control.compensator || unit.control.slope_pu != 0) {
      add(unit.bus);
    }
  }
  std::ranges::for_each(buses_of_switched_plants(grid), add);
  if (!controllers.empty()) {
    Paths paths(grid);
    auto controller = controllers.begin();
    for (const std::vector<Node>& members : possible_members(grid, controllers)) {
      for (const Node bus : members) {
        paths.add_between(bus, controller->regulated, controller->path);
      }
      sort_unique((controller++)->path);
    }
  }
  return controllers;
}

grid::Grid with_controllers(grid::Grid grid, std::vector<grid::Controller> controllers) {
  grid.buses.resize(grid.buses.size() + controllers.size(),
                    {.type = grid::BusType::isolated, .vmax_pu = 0, .vmin_pu = 0, .hidden = true});
  grid.controllers = std::move(controllers);
  return grid;
}

bool covers_paths(std::span<const grid::Controller> known, std::span<const grid::Controller> wanted) {
  return std::ranges::equal(known, wanted, std::ranges::includes, &grid::Controller::path, &grid::Controller::path);
}

std::vector<Pattern::LateNode> controller_nodes(const grid::Grid& grid) {
  std::vector<Pattern::LateNode> nodes;
  if (!grid.controllers.empty()) {
    for (std::vector<Node>& neighbours : possible_members(grid, grid.controllers)) {
      const grid::Controller& controller = grid.controllers[nodes.size()];
      neighbours.push_back(controller.regulated);
      nodes.push_back({controller.bus, std::move(neighbours), controller.path});
    }
  }
  return nodes;
}

}  // namespace tieline::solver
