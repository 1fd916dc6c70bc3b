#pragma once

#include "grid/model/model.hpp"

namespace tieline::grid {

/// In a loop of closed switches, each gauge counts alike and a switch counts for nothing. The solver gives a kept
/// switch its least reactance all the same, so the gauges of such a loop get reactances that make up for it.
void level_gauge_loops(Grid& grid);

}  // namespace tieline::grid
