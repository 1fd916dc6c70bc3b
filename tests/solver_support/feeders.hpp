#pragma once

// Weak feeders on a stiff source. Their lines have R/X of up to 10, small units export through them at a held voltage,
// and some loads are heavily compensated. Some networks repeat a feeder, so that its noses come in pairs, and some
// store voltages that lie near the lower roots.

#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// Beside the single outages, it has those that take the same line of every twin.
RandomStudy feeder_study(int seed);

}  // namespace tieline::solver::testing
