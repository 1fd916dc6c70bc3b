#pragma once

// matio trusts the sizes that a MAT file of version 5 states, before it meets any checksum. So the file is walked
// first.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::grid {

inline constexpr std::size_t mat_header_bytes = 128;

struct MatSizes {
  /// Of the file's variables, once inflated.
  std::size_t bytes = 0;
  /// In their order. matio does not read those of objects, such as strings and tables. A last variable with no name,
  /// where MATLAB keeps the insides of these, is left out. Unknown for a file of version 7.3.
  std::optional<std::vector<std::string>> names;
};

/// None if the file is cut off, overstates a size, fails a checksum or has lost a name.
std::optional<MatSizes> sizes_of(std::string_view file);

}  // namespace tieline::grid
