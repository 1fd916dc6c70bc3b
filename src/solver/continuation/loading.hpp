#pragma once

// The root that the network reaches as it is loaded from nothing. All areas follow that curve from limit to limit, so
// every cut meets the same root. If the curve has no turn, that root is on the upper branch by definition, even beside
// a series resonance, where the signs of upper_branch.hpp can turn with no nose. A root that is not sound must pass
// them all the same, as it must where long steps find it.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// From a base case's start at no load. Nothing if the curve turns or is lost. It has a budget of its own.
Task<Candidate> load_in_lockstep(Coordinator& coordinator, CheckedPoint unloaded, Tolerance tolerance);

/// On that curve all units share the losses, which can take one behind a resistive line past its own nose. This one
/// leads from `flat` voltages, at which no power flows either, under the true rule of the slack. Its shunts are whole
/// from the start, so its root always takes the test of the branch.
Task<Candidate> load_under_slack_rule(Coordinator& coordinator, CheckedPoint flat, Tolerance tolerance);

}  // namespace tieline::solver
