#pragma once

#include <string_view>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// Where a loop's series capacitors cancel its reactances, hardly anything limits the current round it, and the base
/// case has several solutions. Throws InputError, which names the branches of such a loop. In a center's own model,
/// the loop must cancel whatever lies behind the ties.
void refuse_resonant_loops(const Grid& grid, std::string_view name);

}  // namespace tieline::grid
