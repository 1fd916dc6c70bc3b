#pragma once

// No result may depend on where the borders run.

#include <string>
#include <vector>

#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// Solves the study in its own cut and in so many others, of which the first is one area. Names each cut whose base
/// state differs or, if that does not, each outage that differs in its verdict or in being connected. It passes over a
/// cut in which the centers' precedence chooses the main island or the largest unit among near equals.
std::vector<std::string> differences_among_cuts(const RandomStudy& study, int other_cuts);

}  // namespace tieline::solver::testing
