// Which units regulate which bus together.
//
// Buses that closed switches join count as one. Its regulating units are a *plant*, whose first unit names the
// regulated bus. Plants that name one bus are a group, with the first one's setpoint. A plant whose own bus is
// regulated by others joins them. A unit whose regulated bus is dark keeps its reactive schedule.
#pragma once

#include <vector>

#include "solver/area/network.hpp"

namespace tieline::solver {

/// Buses that switches and regulation connect, in any state. No change outside a zone touches its groups.
struct ControlZone {
  struct Regulation {
    int unit = 0;
    Node regulated = 0;
    double key = 0;
    double range_mvar = 0;  ///< As stated, also when reactive limits are off.
    double slope = 0;
    std::int32_t plant = 0;
  };

  std::vector<Regulation> units;                   ///< In order.
  std::vector<int> switches;                       ///< Among the lines.
  std::vector<std::pair<Node, Node>> controllers;  ///< Each with its regulated bus.
};

/// Those that have a controller.
struct ControlZones {
  ControlZones(const grid::Grid& grid, double base_mva);

  std::vector<ControlZone> all;
  std::vector<int> of_bus;  ///< Or -1.
};

struct ZoneGroups {
  std::vector<VoltageGroup> groups;  ///< A plant that holds its own bus, where there is no controller, is in none.
  std::vector<int> idle_units;       ///< Their regulated buses are dark.
};

/// As they would be after `change`.
ZoneGroups groups_in(const Network& network, const ControlZone& zone, const Change& change = {});

/// Gives the network its groups, the units their controllers and the controllers their plants.
void form_groups(Network& network);

/// As the limit rules see it.
Plant plant_of(const Network& network, const VoltageGroup& group);

}  // namespace tieline::solver
