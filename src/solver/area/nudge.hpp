#pragma once

// A state that was accepted has residuals up to the tolerance, and one that is solved again from its X-nodes has none.
// They differ by what those residuals cause. That is little, except near a series resonance, where it can be a large
// tie flow, and where the area can also have twin roots. These move the second state toward the first.

#include <span>
#include <vector>

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// By how much a weighted sum over an area's state is to change.
struct Gap {
  /// By node: on a bus's angle and magnitude, and on the flows into an X-node's half tie.
  std::vector<Pair> weights;
  double size = 0;
  double negligible = 0;  ///< A size that is not worth a residual.
};

/// Closes the gaps of a solved area with the least residuals, none of them past the tolerance of a result.
void nudge(Interior& interior, std::span<const Gap> gaps);

/// One step of Gauss and Newton's method on the equations and the gaps together, from any state. Where the equations
/// alone are all but singular, the gaps say how far to go. Gives the step's distance.
double step_toward(Interior& interior, std::span<const Gap> gaps);

/// Closes one gap with no bound, and then solves again, which leads to the twin root.
bool cross_resonance(Interior& interior, const Gap& gap);

}  // namespace tieline::solver
