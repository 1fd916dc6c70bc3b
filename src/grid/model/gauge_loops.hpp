#pragma once

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

/// In a loop of closed switches, each gauge counts alike and a switch counts for nothing. The solver gives a kept
/// switch its least reactance all the same, so the gauges of such a loop get reactances that make up for it.
void level_gauge_loops(Grid& grid, Rules rules);

/// On the grid's base. A levelled gauge has a multiple of it, and of the solver's least where that is greater.
double switch_reactance_of(const Grid& grid);

}  // namespace tieline::grid
