#pragma once

// Follows the curve of the whole island as a central solver would, from one reactive limit to the next. All areas take
// each step together, so where the borders run plays no part, and no step passes a limit, so none can leap to another
// branch. That takes two exchanges for each limit, which only a small network can afford.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// The most that a step may move a voltage, from a state in which that is the highest.
double longest_lockstep_step(double highest_vm_pu);

/// A step of `reach` and at most `share` onward, which is backward in the share wherever the determinant lacks
/// `forward_sign`. From too far off the curve, it only leads back there.
CurveStep step_onward(const Linearisation& from, int forward_sign, double reach, double share);

/// Takes the step, or as much of it as all areas allow, and leaves that length in it.
Task<CheckedPoint> step_to_first_limit(Coordinator& coordinator, CurvePoint from, CurveStep& step);

/// The curve goes forward from `start` to the share `until`. At a nose, the verdict's point is only near the curve, and
/// lies `last_state_clearance` or more before the margin if any does.
Task<Verdict> follow_in_lockstep(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, double until = 1);

struct WayRound {
  Verdict past;            ///< Has no point if there is no way.
  double least_share = 0;  ///< On the way.
};

/// Follows the curve on from a nose that the above has found, backward in the share, until it comes forward to `share`
/// again. The voltages must stay near, and the share must not fall far.
Task<WayRound> follow_round_nose(Coordinator& coordinator, Verdict nose, Tolerance tolerance, double share);

}  // namespace tieline::solver
