#pragma once

#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// For each bus, one bus that stands for all those that the grid's own closed branches join it to. An isolated bus
/// stands alone.
std::vector<BusIndex> islands_of(const Grid& grid);

/// A unit whose regulated bus is in another island keeps its QG. This tells those that the grid shows by itself, since
/// one of the two buses reaches no tie. For the rest, see solver/islands/dark_parts.hpp.
void stop_regulating_other_islands(Grid& grid);

}  // namespace tieline::grid
