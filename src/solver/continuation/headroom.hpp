#pragma once

// A base case with no root is a shortfall if the headroom ends before the network gives way, as an outage is. Whether a
// curve gets that far in long steps depends on the borders. So the share at which the headroom ends is found in the
// linear model of the start, which leaves out the growth of the losses, and all areas then solve that share together.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// Schedules that leave so many times the units' PMAX to be made up are a mistake of units, and not a shortfall. Unlike
/// what a curve in long steps shows of the network, that figure is the same in every cut.
inline constexpr double absurd_slack = 10;

/// `start` is the model's.
bool has_absurd_schedules(const CheckedPoint& start);

/// A shortfall with a state just past the headroom, on the way from `start` to the true equations. A collapse if no
/// such state is found, and nothing if the schedules are within the headroom. It has a budget of its own.
Task<Candidate> exhaust_headroom(Coordinator& coordinator, CheckedPoint start);

/// In the linear model of `start`, the schedules use up the headroom. From flat voltages that leaves out the losses, so
/// it holds wherever deficit.hpp has a proof. But it is the same in every cut, and asks nothing that a study may not.
Task<bool> schedules_pass_headroom(Coordinator& coordinator, CheckedPoint start);

}  // namespace tieline::solver
