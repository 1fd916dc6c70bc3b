#pragma once

// Where plants switch, the equations have turns that no nose explains. Whole Newton steps leap back and forth over
// them, or clear them by luck, and the mismatch has false minima there. Branin's method takes short parts of Newton's
// step instead, and takes them backward while the determinant's sign is turned. That follows the curve on which all
// the X-nodes' mismatches shrink or grow alike, and so goes round each turn.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// From a point at a share of 1, whose sign leads forward. The root is untested. It has a budget of its own.
Task<Candidate> solve_in_short_steps(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

}  // namespace tieline::solver
