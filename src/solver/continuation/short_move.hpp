#pragma once

// Most areas hardly feel another's outage. Over a short move their equations are all but linear and can have no nose,
// so they need no curve: Newton's method on the factors at hand gets there in two or three solves.

#include <optional>
#include <span>

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// `area` is evaluated and has factors. Gives it in balance at `boundary`, within the limit rules. Nothing if the move
/// is long, or if anything on the way is out of the ordinary.
std::optional<Interior> after_short_move(Interior area, std::span<const double> boundary);

}  // namespace tieline::solver
