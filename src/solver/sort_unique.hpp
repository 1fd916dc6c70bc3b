#pragma once

#include <algorithm>

namespace tieline::solver {

/// For a vector, or a repeated field of numbers.
void sort_unique(auto& values) {
  std::sort(values.begin(), values.end());
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace tieline::solver
