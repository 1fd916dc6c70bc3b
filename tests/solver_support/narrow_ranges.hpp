#pragma once

// Networks whose few units have different setpoints and little reactive range. Their legal limit states lie between
// states with every plant at a limit, and are so few that all can be tried.

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

RandomStudy narrow_range_study(int seed);

/// It is a fault if a case of that study has no ordinary result, though some limit state gives one. `given` is the grid
/// that was solved, which may have idle buses too.
Audit try_every_limit_state(const Solve& run, const RandomStudy& study, const grid::Grid& given);

}  // namespace tieline::solver::testing
