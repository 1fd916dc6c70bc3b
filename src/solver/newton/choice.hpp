#pragma once

// Which of two solutions to report.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

/// Any solution beats a shortfall. After that the more ordinary voltages win, so the higher of two roots near a
/// collapse, unless limits let them soar.
bool is_better(const Position& solution, const Position& best);

}  // namespace tieline::solver
