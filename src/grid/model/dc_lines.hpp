#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// The positions of the terminals that have the same line number as the one at `terminal`, itself included.
std::vector<std::int32_t> ends_of(const Grid& grid, std::int32_t terminal);

/// The positions of all the terminals that `grid` has of the outage's DC lines.
std::vector<std::int32_t> terminals_of(const Grid& grid, const Outage& outage);

/// What is wrong with the line that `terminal` is an end of, if anything.
std::optional<std::string_view> dc_line_problem(const Grid& grid, std::int32_t terminal);

/// Whether any terminal is more than a fixed injection.
bool has_dc_controls(const Grid& grid);

}  // namespace tieline::grid
