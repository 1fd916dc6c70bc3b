#pragma once

// The search for an outage's curve, which offers its states to a chain.
//
// The owner plans: it traces its own area against the others' equivalents, with no exchange, in steps that look short
// enough to be linked. One exchange checks all those waypoints, and the next their links. Where the other areas do not
// bear the plan out, all follow the curve together, in lockstep.

#include "solver/continuation/chain.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

/// From the chain's end to a share of 1 or the first turn, within the coordinator's budget. The chain may end sooner.
/// Where lockstep is dear, it only gets over the places at which planning has failed again and again.
Task<CurveEnd> follow_outage_curve(Coordinator& coordinator, Chain& chain);

}  // namespace tieline::solver
