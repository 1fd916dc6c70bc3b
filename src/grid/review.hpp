#pragma once

#include <string>
#include <vector>

#include "grid/model.hpp"

namespace tieline::grid {

/// What is legal in a model but may not be meant: one sentence for each kind, with the first few numbers.
std::vector<std::string> review(const Grid& grid);

}  // namespace tieline::grid
