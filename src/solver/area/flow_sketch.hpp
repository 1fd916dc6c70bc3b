#pragma once

// A few weighted sums of the changes of an area's tie flows. Near a series resonance, states with the same X-node
// voltages and residuals within the tolerance differ widely in their flows, and a saved sketch says which was checked.

#include <array>
#include <cstdint>
#include <span>

namespace tieline::solver {

using FlowSketch = std::array<float, 3>;

/// Scattered between -1 and 1. They are part of the stored format.
inline double sketch_weight(std::size_t sum, std::size_t row) {
  constexpr std::array<std::uint32_t, 3> multipliers{0x9E3779B9, 0x6A09E667, 0xBB67AE85};
  const auto place = static_cast<std::uint32_t>(row + 1);
  return static_cast<std::int32_t>(place * place * multipliers[sum]) * 0x1p-31;
}

/// `flow_changes_pu` has P and Q for each half tie that is live in the base case.
inline FlowSketch sketch_of(std::span<const double> flow_changes_pu) {
  std::array<double, 3> totals{};
  for (std::size_t row = 0; row < flow_changes_pu.size(); ++row) {
    for (std::size_t sum = 0; sum < totals.size(); ++sum) {
      totals[sum] += sketch_weight(sum, row) * flow_changes_pu[row];
    }
  }
  return {static_cast<float>(totals[0]), static_cast<float>(totals[1]), static_cast<float>(totals[2])};
}

}  // namespace tieline::solver
