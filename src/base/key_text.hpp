#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tieline {

/// Sixteen hexadecimal digits, as in a study's ID and an outage's key.
std::optional<std::uint64_t> parse_key(std::string_view text);

}  // namespace tieline
