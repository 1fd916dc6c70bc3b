#pragma once

// Reactive limits settled as the plants' own regulators would settle them, over time:
//
//   dQ/dt = set_point - vm,   with Q kept within its limits
//
// Every state of rest obeys the limit rules. Without losses the motion runs down a potential, so unlike switching it
// cannot go round in a circle. One implicit step of it is a power flow in which each plant droops about its last Q, and
// the steeper the droop, the shorter the step. A droop that outweighs the series capacitors leaves one set of limit
// states to find.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

/// From any position to a solution in which some bus holds its voltage.
Task<bool> relax(Walk& walk, double tolerance_pu);

}  // namespace tieline::solver
