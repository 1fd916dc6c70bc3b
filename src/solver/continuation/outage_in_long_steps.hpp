#pragma once

// An outage of a network that cannot afford to stop at every limit on every curve. Long steps decide a root that they
// reach without passing a fold. For all else a modest network with a series capacitor follows the curve again in
// lockstep, and any other tests what they have proposed.

#include "solver/continuation/method.hpp"

namespace tieline::solver {

/// From the base solution at `start`.
Task<Verdict> solve_in_long_steps(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start);

}  // namespace tieline::solver
