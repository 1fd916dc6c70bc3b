#pragma once

#include "grid/model/schema.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// The study's network as a named model with taps, shunts and schemes, and one load for each bus. Some of the study's
/// outages get a scheme too.
grid::Draft with_random_devices(RandomStudy& study, int seed);

}  // namespace tieline::solver::testing
