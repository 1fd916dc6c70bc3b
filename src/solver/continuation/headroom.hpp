#pragma once

// A base case with no root is a shortfall if the headroom ends before the network gives way, as an outage is. Whether a
// curve gets that far in long steps depends on the borders. So the share at which the headroom ends is found in the
// linear model of the start, which leaves out the growth of the losses, and all areas then solve that share together.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// A shortfall with a state just past the headroom, on the way from `start` to the true equations. Nothing if the
/// schedules are within the headroom, or if no such state is found. It has a budget of its own.
Task<Candidate> exhaust_headroom(Coordinator& coordinator, CheckedPoint start);

}  // namespace tieline::solver
