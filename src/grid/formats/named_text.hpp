#pragma once

// The text form of a named model: CSV tables under headings such as [bus].

#include <string>
#include <string_view>

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

bool is_named_text(std::string_view text);
/// `physics` says which limits are in use. Throws InputError, naming `file_name`, the line and the cause.
Grid read_named_text(std::string_view text, std::string_view file_name, Physics physics);
/// `read_named_text` gives back exactly `grid`, which is a named model.
std::string write_named_text(const Grid& grid);

}  // namespace tieline::grid
