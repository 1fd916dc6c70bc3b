#pragma once

// Behind a series capacitor a plant lowers its voltage by making more. Where it reaches a limit the curve turns back,
// although another set of limit states is legal a few thousandths of a pu away.

#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

/// A state just past that end of the curve, at much the same voltages, or nothing. It follows the curve round the turn
/// and, if it `searches`, tries other limit states in the linear model there. It has a budget of its own.
Task<CheckedPoint> pass_in_lockstep(Coordinator& coordinator, CurveEnd end, bool searches);

}  // namespace tieline::solver
