#pragma once

// An outage of a network that can afford to stop at every limit, and to search beyond a nose.

#include "solver/continuation/method.hpp"

namespace tieline::solver {

/// From the base solution at `start`. The verdict's point is not concluded.
Task<Verdict> solve_in_lockstep(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start);

}  // namespace tieline::solver
