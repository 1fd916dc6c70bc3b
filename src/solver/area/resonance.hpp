#pragma once

// Held at its X-nodes, an area with series capacitors can be near a resonance. Tiny residuals then stand for large
// errors of its tie flows, and it can have twin roots. These move a solved area until the sum of the flows into its
// half ties, times `weights` (by node), has changed by `change_pu`.

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// Does nothing away from a resonance, and lets no residual grow past the tolerance of a result.
void follow_resonance(Interior& interior, const std::vector<Pair>& weights, double change_pu);

/// With no bound, and then solves again, which leads to the twin root.
bool cross_resonance(Interior& interior, const std::vector<Pair>& weights, double change_pu);

}  // namespace tieline::solver
