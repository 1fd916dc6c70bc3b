#pragma once

#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// For each bus, one bus that stands for all those that the grid's own closed branches join it to. An isolated bus
/// stands alone.
std::vector<BusIndex> islands_of(const Grid& grid);

}  // namespace tieline::grid
