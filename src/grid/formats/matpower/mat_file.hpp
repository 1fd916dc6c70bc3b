#pragma once

// MATLAB's binary files, of versions 5 to 7.3.

#include <filesystem>
#include <string_view>

#include "grid/formats/matpower/matlab.hpp"

namespace tieline::grid {

bool is_mat_file(std::string_view bytes);

/// The `wanted` fields of the structure that has a field `bus` or, without one, the file's own variables. matio
/// reads the `file` again, whose content is `bytes`. Throws InputError.
Structure read_mat_structure(const std::filesystem::path& file, std::string_view bytes, const FieldFilter& wanted);

}  // namespace tieline::grid
