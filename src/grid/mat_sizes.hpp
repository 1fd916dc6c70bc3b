#pragma once

// matio trusts the sizes that a MAT file of version 5 states, before it meets any checksum. So the file is walked
// first.

#include <optional>
#include <string_view>

namespace tieline::grid {

inline constexpr std::size_t mat_header_bytes = 128;

struct MatSizes {
  /// Of the file's variables, once inflated.
  std::size_t bytes = 0;
  /// Without a last one that has no name, where MATLAB keeps the insides of strings, tables and other objects.
  std::size_t variables = 0;
};

/// None if the file is cut off, overstates a size or fails a checksum.
std::optional<MatSizes> sizes_of(std::string_view file);

}  // namespace tieline::grid
