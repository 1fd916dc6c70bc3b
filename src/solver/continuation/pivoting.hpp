#pragma once

// Complementary pivoting. The curve is followed from one reactive limit to the next, and where it turns back it is
// followed backward in the share, until it turns again. It cannot branch or meet itself, so it ends at a share of 1, in
// legal limit states, unless it returns to 0 or its voltages run away.

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// From the voltages of `from`, with the plants in the limit states of that draw. Gives a point near the curve at a
/// share of 1, or none.
Task<CheckedPoint> pivot_from_drawn_states(Coordinator& coordinator, const CheckedPoint& from, std::uint64_t draw);

}  // namespace tieline::solver
