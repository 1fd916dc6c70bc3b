#pragma once

// Whose data a refused base case points to.

#include <vector>

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// `origin` is the start of a path, if there is one: the last solution's, or else the model's. `folded` are the areas
/// that gave way on its curve.
Candidate refusal_at(const Parties& parties, const CheckedPoint& origin, bool is_shortfall,
                     const std::vector<CenterId>& folded);

}  // namespace tieline::solver
