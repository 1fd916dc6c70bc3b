#pragma once

// Which of two solutions to report.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

/// Any solution beats a shortfall. A doubtful one loses to a higher one with other modes, and otherwise the more
/// ordinary voltages win, so the higher of two roots near a collapse.
bool is_better(const Position& solution, const Position& best);

}  // namespace tieline::solver
