#pragma once

#include "base/federation.hpp"
#include "grid/model/equipment.hpp"

namespace tieline::grid {

/// Takes out of service what the nodes' `bay` and `by_output` leave idle in this state. `equipment` is the grid's own.
void rest_idle_devices(Grid& grid, Equipment& equipment, Rules rules);

/// By tie, whether it has no peer, and is off or joined to no load, unit, DC line or other tie.
std::vector<bool> idle_ties(const Grid& stated);

}  // namespace tieline::grid
