#pragma once

// The topology step: from a named model at one snapshot to the buses and branches that the solver sees.
//
// Generators and DC terminals keep their positions, and so do the branches. After those come the ties that have no
// peer, each as a branch to a load, and then the switches that outages open: the model's, and one for each load and
// shunt that an outage takes. After the generators comes one for each tie that may feed a pocket. Stored results depend
// on this order.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// Which nodes are joined by closed switches.
struct Topology {
  std::vector<BusIndex> bus_of;  ///< By node. Buses are in the order of their first nodes.
  /// By bus, the node that gives it its number: its first busbar, or else its first node that is not hidden.
  std::vector<BusIndex> node_of;
  /// By branch. Each such end gets a hidden bus, after all others.
  std::map<std::int32_t, OpenEnd> open_ends;
  std::vector<std::int32_t> outsider_ties;  ///< See grid/model/pockets.hpp.

  bool operator==(const Topology&) const = default;
};

/// Of a node, to stand for its bus.
int merit_of(const Grid& model, BusIndex node);
std::vector<bool> closed_switches(const Grid& model, const Snapshot& snapshot);
/// The branches that stand in series with the switch of their name to bear its limits, unless they are open.
std::vector<std::int32_t> closed_gauges(const Grid& model, const Snapshot& snapshot, Rules rules);

/// A closed switch joins nothing to a node that is out of service.
bool conducts(const Grid& grid, const auto& closed) {
  return grid.buses[closed.from].type != BusType::isolated && grid.buses[closed.to].type != BusType::isolated;
}

/// `stated` is a named model with a snapshot's readings, here and below.
Topology topology_of(const Grid& stated, Rules rules = Rules::current);
/// The same, from the switches' readings alone.
Topology topology_of(const Grid& model, const Snapshot& snapshot);

using NodePair = std::pair<BusIndex, BusIndex>;
/// The same, if those pairs alone are joined.
Topology topology_of(const Grid& model, const std::vector<NodePair>& links);

/// The nodes that closed switches and branches join.
Topology connected_parts(const Grid& stated, bool parts_at_open_ends);

/// What a load in service adds to its bus. With `times` -1, it is taken away.
void add_load(const Load& load, Bus& bus, double times = 1);

/// With loads and shunts summed, and tap positions applied. It has no names and no equipment.
Grid bus_branch_grid(const Grid& stated, const Topology& topology, Rules rules = Rules::current);
/// The buses of the nodes, loads and shunts in such a grid, even if nothing can move.
Placement placement_of(const Grid& stated, Rules rules);

/// For each bus of such a grid, the first of those that closed switches join to it. They are pieces of one true bus.
std::vector<BusIndex> true_buses(const Grid& grid);

/// `grid`, with the switches, loads and shunts marked that those outages take, and the switches of its schemes.
Grid with_retained_switches(Grid grid, std::span<const Outage> outages);
/// The outages as positions in any of the model's bus-branch grids. Its switches are marked.
std::vector<Outage> bus_branch_outages(const Model& model, Rules rules = Rules::current);
/// One of those, without what only its schemes trip.
Outage without_trips(Outage outage);

/// A model in its own state, as MATPOWER can hold it. Each bus has the name of its node.
Grid matpower_view(const Grid& model);

/// One that an outage's further element, other than a scheme, is connected to.
BusIndex node_of(const Grid& model, TableRow element);

/// `branch` is a position in Table::branch. A tie has only its from end.
BusIndex bus_at_end(const Grid& grid, std::int32_t branch, bool at_to_end);

}  // namespace tieline::grid
