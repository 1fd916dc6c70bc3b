#pragma once

#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// A random named model that settles. It has stations of nodes and switches, some with dozens of bays, ladders of
/// limits, remote regulation, loads that depend on the voltage, taps, shunts and schemes. Its outages are of every
/// kind. No branch is a series capacitor or a stiff link, so that its limits allow one state. Each element's number is
/// its row, counted from 1.
RandomStudy named_study(int seed);

}  // namespace tieline::solver::testing
