#pragma once

// The points that bracket a nose are only near the curve, and the share of one may even lie past the nose. Operators
// read the last state that held, so that one is corrected.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// A state that holds, shortly before a collapse's nose or, if a few exchanges find none, the point nearest to the
/// curve. The curve began at `start`.
Task<CheckedPoint> last_state_that_holds(Coordinator& coordinator, CheckedPoint start, Verdict collapse);

/// That state does hold, and so near the margin that the margin needs no correction. Otherwise the points that
/// bracketed the nose were further from the curve than they seemed.
bool bears_out(const CheckedPoint& last, double margin);

}  // namespace tieline::solver
