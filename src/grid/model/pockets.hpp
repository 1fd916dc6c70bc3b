#pragma once

// A pocket is a part of a center that has no closed tie to a member, and no units that could run it as an island.
// Its ties to non-members cannot be mere loads: the networks behind them hold its voltage and balance it.

#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// The positions of the ties that feed a pocket of a named model in this state.
std::vector<std::int32_t> feeding_ties(const Grid& stated);

/// In a bus-branch grid, turns the load at the to end of such a tie into a unit without limits. That holds `vm_pu`, or
/// at 0 the voltage that follows from the load and the stored voltage of the from end.
void add_outsider(std::int32_t branch, double vm_pu, Grid& grid);

}  // namespace tieline::grid
