#pragma once

// Complementary pivoting. The curve is followed from one reactive limit to the next, and where it turns back it is
// followed backward in the share, until it turns again. It cannot branch or meet itself, so it ends at a share of 1, in
// legal limit states, unless it returns to 0 or its voltages run away.

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// From the voltages of `from`, with the plants in the limit states of that draw. Gives a point near the curve at a
/// share of 1, or none. With `crawling`, one that meets so many limits that it will not arrive counts itself there, and
/// gives up. It counts steps, which no border changes.
Task<CheckedPoint> pivot_from_drawn_states(Coordinator& coordinator, const CheckedPoint& from, std::uint64_t draw,
                                           int* crawling = nullptr);

}  // namespace tieline::solver
