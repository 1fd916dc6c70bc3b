#pragma once

#include "solver/island.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

/// Solves the base case of one island. `outlines` may have more areas and halves than it has.
///
/// The result is a refusal, or has the answers, the rotation, and the flows and mismatches of the live ties.
Task<peer::BaseResult> solve_island_base(Channel& channel, const PerCenter<peer::Outline>& outlines,
                                         const Island& island, SharedCancellation cancellation = {},
                                         Occasion occasion = Occasion::study);

}  // namespace tieline::solver
