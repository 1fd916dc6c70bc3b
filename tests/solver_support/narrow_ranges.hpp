#pragma once

// Networks whose few units have different setpoints and little reactive range. Their legal limit states lie between
// states with every plant at a limit, and are so few that all can be tried.

#include "solver_support/audit.hpp"

namespace tieline::solver::testing {

/// Solves the network of that seed, with `idle_buses` more, and all its single outages. It is a fault if one of these
/// has no ordinary result, though some limit state gives one.
Audit survey_narrow_ranges(int seed, int idle_buses);

}  // namespace tieline::solver::testing
