#pragma once

// Follows the curve of the whole island as a central solver would, from one reactive limit to the next. All areas take
// each step together, so where the borders run plays no part, and no step passes a limit, so none can leap to another
// branch. That takes two exchanges for each limit, which only a small network can afford.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// Takes the step, or as much of it as all areas allow, and leaves that length in it.
Task<CheckedPoint> step_to_first_limit(Coordinator& coordinator, CurvePoint from, CurveStep& step);

/// The curve goes forward from `start` to the share `until`. At a nose, the verdict's point is only near the curve, and
/// lies `last_state_clearance` or more before the margin if any does.
Task<Verdict> follow_in_lockstep(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, double until = 1);

/// Follows the curve on from a nose that the above has found, backward in the share. Gives the point at which it comes
/// forward to `share` again, if the voltages have stayed near and the share has not fallen far. Its margin is the least
/// share on the way.
Task<Verdict> follow_round_nose(Coordinator& coordinator, Verdict nose, Tolerance tolerance, double share);

}  // namespace tieline::solver
