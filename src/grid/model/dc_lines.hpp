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

/// The position of the unit that stands for the terminal's converter while its line is off, if any.
std::optional<std::size_t> stand_in_for(const Grid& grid, const DcTerminal& terminal);

/// For a terminal whose far end is switched off. A voltage source converter goes on giving reactive power, unless a
/// unit stands for it. False, with nothing changed, for any other.
bool run_alone(DcTerminal& terminal, const Grid& grid);

/// What is wrong with the line that `terminal` is an end of, if anything.
std::optional<std::string_view> dc_line_problem(const Grid& grid, std::int32_t terminal);

/// Whether any terminal is more than a fixed injection.
bool has_dc_controls(const Grid& grid);

}  // namespace tieline::grid
