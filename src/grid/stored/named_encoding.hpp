#pragma once

// The tables of a named model in its stored form, each column under its name.

#include "grid/model/model.hpp"
#include "proto/grid.pb.h"

namespace tieline::grid {

void encode_tables(const Grid& grid, center::GridModel& message);
/// Throws std::runtime_error if a table, a column or a value is none that a model has.
Grid decode_tables(const center::GridModel& message);

}  // namespace tieline::grid
