#pragma once

#include "grid/model/model.hpp"

namespace tieline::grid {

/// Makes a named model of `part`, which is the share of the named model `whole` that has only MATPOWER's tables.
/// Throws InputError for a device that watches or works another center's equipment.
void add_equipment(const Grid& whole, Grid& part);

}  // namespace tieline::grid
