#pragma once

// Messages and stored records hold a time as microseconds since the epoch.

#include <chrono>
#include <cstdint>

#include "base/ports.hpp"

namespace tieline {

inline std::int64_t microseconds_of(WallTime time) {
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count();
}

inline WallTime time_at(std::int64_t microseconds) {
  return WallTime(std::chrono::microseconds(microseconds));
}

}  // namespace tieline
