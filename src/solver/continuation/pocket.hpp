#pragma once

// A pocket is a few loads behind a weak line, whose voltages can swing widely while the borders hardly move. Its owner
// can seek its other roots against the others' equivalents, with no exchange.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// Whether the buses that fall at this root are a pocket of the conductor's own area, with no plant that could switch,
/// and Newton's method comes back to the root from each lift, or ends out of reach. If not, nothing is shown.
bool is_twinless_pocket(const Verdict& lower);

}  // namespace tieline::solver
