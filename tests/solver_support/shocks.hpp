#pragma once

// Shows whether results depend on earlier snapshots.

#include "solver_support/audit.hpp"

namespace tieline::solver::testing {

struct Return {
  Audit audit;
  bool has_returned = false;  ///< The first readings had a solution.
};

/// Solves a case, shocks it with switching or wrong readings, and sends the first readings again. The base case must
/// then be the first one, and no outage may contradict its first result. Every base case is audited too. The seed
/// also picks the reactive reserve, the cut, the slack rule and how good the models' voltages are.
Return shock_and_return(grid::Grid grid, int seed);

}  // namespace tieline::solver::testing
