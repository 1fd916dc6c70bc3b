#pragma once

// The deadline may end a base case whose load is plainly too much, but not before Newton's method has been tried on the
// whole island from flat voltages.

#include "solver/continuation/method.hpp"

namespace tieline::solver {

/// No cancellation ends it. If it nears an end of the slack's range it begins again alone, with so many `exchanges`
/// anew, so its root only shows that there is one.
Task<Candidate> try_from_flat(Channel& channel, const IslandProblem& problem, Tolerance tolerance, int exchanges);

}  // namespace tieline::solver
