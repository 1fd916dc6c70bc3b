#pragma once

// matio trusts the sizes that a MAT file of version 5 states, before it meets any checksum. So the file is walked
// first.

#include <optional>
#include <string_view>

namespace tieline::grid {

inline constexpr std::size_t mat_header_bytes = 128;

/// The bytes of the file's variables once inflated. None if it is cut off, overstates a size or fails a checksum.
std::optional<std::size_t> inflated_bytes(std::string_view file);

}  // namespace tieline::grid
