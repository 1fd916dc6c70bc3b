#pragma once

#include <string>
#include <string_view>

#include "grid/model.hpp"

namespace tieline::grid {

/// Reads a MATPOWER version 2 case, or a center's model, which is one with its half ties in a table of their own.
/// Throws InputError, naming `file_name`, the line and the cause.
Grid read_matpower(std::string_view text, std::string_view file_name);

/// `read_matpower` gives back exactly `grid`.
std::string write_matpower(const Grid& grid, std::string_view comment);

}  // namespace tieline::grid
