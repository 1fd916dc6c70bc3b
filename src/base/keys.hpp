#pragma once

// Disk keys whose byte order is the order of the numbers in them.

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tieline {

/// `prefix`, then `number` as 16 hexadecimal digits.
inline std::string ordered_key(std::string_view prefix, std::uint64_t number) {
  return fmt::format("{}{:016x}", prefix, number);
}

}  // namespace tieline
