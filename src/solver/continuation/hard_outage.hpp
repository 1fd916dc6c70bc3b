#pragma once

// The searches for an outage that the fast path has handed on: for its curve and, if that gives no ordinary root, for
// one elsewhere.

#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/method.hpp"

namespace tieline::solver {

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key);

}  // namespace tieline::solver
