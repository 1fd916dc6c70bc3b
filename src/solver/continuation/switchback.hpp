#pragma once

// Behind a series capacitor a plant lowers its voltage by making more. Where it reaches a limit the curve turns back,
// although another set of limit states is legal a few thousandths of a pu away. That is no collapse.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// A solution at `share` to which no area has jumped from the point at a nose, not concluded. It searches the
/// limit states one switch at a time, in the linear model at that point.
Task<Verdict> search_near_nose(Coordinator& coordinator, CheckedPoint before_nose, double share);

}  // namespace tieline::solver
