#pragma once

#include <cstddef>

#include "cli/json.hpp"
#include "cli/outage_names.hpp"

namespace tieline::cli {

/// The asker's constraint and plan, and any center's own factors. `rows` of each field, or all for 0.
void print_relief(const Json& relief, const Names& names, std::size_t rows);

}  // namespace tieline::cli
