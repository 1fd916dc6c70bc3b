#pragma once

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// Judges both stages of a study from named_models.hpp. Each state must be the base case of one area that is given its
/// switching as a snapshot, and has no outages or schemes. What is dark, lost, violated and fired is worked out anew
/// from the rules. The verdicts must be those of the whole model as one area.
Audit audit_named(const RandomStudy& study);

}  // namespace tieline::solver::testing
