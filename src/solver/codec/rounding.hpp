#pragma once

namespace tieline::solver {

/// For sizes under 2^51. Without SSE4, std::rint is a library call.
inline double nearest_whole(double value) {
  constexpr double all_whole = 0x1.8p52;
  return value + all_whole - all_whole;
}

}  // namespace tieline::solver
