#pragma once

// Which of two solutions to report.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

/// Any solution beats a shortfall, and otherwise the one with the more ordinary voltages wins, so the higher of two
/// roots near a collapse. A doubtful one also loses if the conductor sees no difference, as when the main island lies
/// inside another area.
bool is_better(const Position& solution, const Position& best);

}  // namespace tieline::solver
