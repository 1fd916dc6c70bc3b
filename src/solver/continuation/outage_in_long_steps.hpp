#pragma once

// An outage of a network that cannot afford to stop at every limit on every curve. Long steps decide a root that they
// reach without passing a fold. For all else a modest network with a series capacitor follows the curve again in
// lockstep, and any other tests what they have proposed.

#include "solver/continuation/method.hpp"

namespace tieline::solver {

/// Work that will be needed if lockstep too finds no root, as long steps have `proposed`. It shares the exchanges of
/// lockstep, and is dropped at a root. It keeps what it finds, and gives an empty verdict.
using Foresight = std::function<Task<Verdict>(Coordinator&, Verdict proposed)>;

/// From the base solution at `start`.
Task<Verdict> solve_in_long_steps(Coordinator& coordinator, const IslandProblem& problem, CheckedPoint start,
                                  Foresight foresight);

}  // namespace tieline::solver
