#pragma once

// Behind a series capacitor a plant lowers its voltage by making more. Where it reaches a limit the curve turns back,
// although another set of limit states is legal a few thousandths of a pu away. That is no collapse.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// A solution just past the nose of `verdict`, at much the same voltages, or nothing. It follows the curve round the
/// nose and, if that fails and it `searches`, tries other limit states in the linear model there.
Task<CheckedPoint> pass_in_lockstep(Coordinator& coordinator, Verdict verdict, bool searches);

}  // namespace tieline::solver
