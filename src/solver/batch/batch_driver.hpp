#pragma once

// The owner goes first. With z the boundary's change from the base solution, every other area's flows change by
//
//   J_a z + c_a
//
// where J_a is its equivalent and the correction c_a is all that the equivalent misses: curvature, limits, headroom.
// The owner solves its own nonlinear area against that model, starting from the c of the last snapshot. It then asks
// each area for its true flows at z, which gives the mismatches and a better c, and repeats until the mismatches close.

#include <memory>
#include <span>

#include "solver/batch/owner.hpp"

namespace tieline::solver {

std::shared_ptr<SolveDriver> conduct_batch(std::shared_ptr<const Owner> owner, std::span<const int> outages);

}  // namespace tieline::solver
