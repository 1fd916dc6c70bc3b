#pragma once

// The topology step: from a named model at one snapshot to the buses and branches that the solver sees.
//
// Generators and DC terminals keep their positions, and so do the branches. After those come the ties that have no
// peer, each as a branch to a load, and then the switches that outages open: the model's, and one for each load and
// shunt that an outage takes. Stored results depend on this order.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "grid/model/equipment.hpp"
#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// Which nodes are joined by closed switches.
struct Topology {
  std::vector<BusIndex> bus_of;  ///< By node. Buses are in the order of their first nodes.
  /// By bus, the node that gives it its number: its first busbar, or else its first node that is not hidden.
  std::vector<BusIndex> node_of;

  bool operator==(const Topology&) const = default;
};

/// `stated` is a named model with a snapshot's readings, here and below.
Topology topology_of(const Grid& stated);
/// The same, from the switches' readings alone.
Topology topology_of(const Grid& model, const Snapshot& snapshot);

using NodePair = std::pair<BusIndex, BusIndex>;
/// The same, if those pairs alone are joined.
Topology topology_of(const Grid& model, const std::vector<NodePair>& links);

/// What a load in service adds to its bus.
void add_load(const Load& load, Bus& bus);

/// With loads and shunts summed, and tap positions applied. It has no names and no equipment.
Grid bus_branch_grid(const Grid& stated, const Topology& topology);

/// `grid`, with the switches, loads and shunts marked that those outages take, and the switches of its schemes.
Grid with_retained_switches(Grid grid, std::span<const Outage> outages);
/// The outages as positions in any of the model's bus-branch grids. Its switches are marked.
std::vector<Outage> bus_branch_outages(const Model& model);

/// Which of a topology's buses are joined by the closed switches that it keeps as branches.
class SwitchedBuses {
 public:
  /// The model's switches are marked. It and the topology must outlive this.
  SwitchedBuses(const Model& model, const Snapshot& snapshot, const Topology& topology);

  /// The node that stands for all those joined to `node`, after one of the model's outages or none.
  [[nodiscard]] BusIndex node_of(BusIndex node, std::optional<std::size_t> outage) const;

 private:
  struct Link {
    BusIndex bus = 0;
    std::int32_t branch = 0;
  };

  const Grid& grid_;
  const Topology& topology_;
  std::vector<Outage> outages_;
  std::multimap<BusIndex, Link> links_;
};

/// A model in its own state, as MATPOWER can hold it. Each bus has the name of its node.
Grid matpower_view(const Grid& model);

/// One that an outage's further element, other than a scheme, is connected to.
BusIndex node_of(const Grid& model, TableRow element);

/// `branch` is a position in Table::branch. A tie has only its from end.
BusIndex bus_at_end(const Grid& grid, std::int32_t branch, bool at_to_end);

}  // namespace tieline::grid
