#pragma once

// An island whose load is more than its units can make has no solution, and every search would run to its end to find
// none. So the combiner gives each area a bound on its export, and the bounds add up to nothing or less. Each says
// whether it stays below its bound even with all its units at their ends, and with no losses. If all do, that proves a
// shortfall at any voltages. No area tells how much it lacks.

#include "solver/continuation/method.hpp"

namespace tieline::solver {

/// Rounded down to 1 in 64. An area compares its export with nothing finer.
double coarse_export_bound(double bound_pu);

/// An area's side. False if some line, shunt or load may give more active power as the voltages change.
bool must_export_less(const Network& network, double bound_pu);

/// It, or one of those that it holds, has such a bound.
bool bounds_an_export(const peer::Question& question);

/// As `solve_base_case`, but it seeks that proof, once, as soon as the searches come near the end of the headroom. Not
/// for a study, whose user could search for the others' headroom with the answers.
Task<Candidate> solve_or_prove_deficit(Channel& channel, const IslandProblem& problem);

}  // namespace tieline::solver
