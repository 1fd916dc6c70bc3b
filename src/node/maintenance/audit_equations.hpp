#pragma once

// The AC equations, written apart from the solver's so that they can judge its results. Each function throws
// std::runtime_error, naming what fails, and otherwise gives the largest error that it found, in pu.

#include "proto/outcome.pb.h"
#include "solver/results/report.hpp"

namespace tieline::node {

/// The power balance of every energised bus of a `solver::solved_case`.
double audit_balance(const grid::Grid& solved, const solver::AreaReport& report, Rules rules);

/// The published flows at both ends of this area's ties follow from its own state.
double audit_ties(const grid::Grid& area, const solver::AreaReport& report, const peer::Assessment& assessment,
                  Rules rules);

/// Every running DC terminal injects its schedule, and so does its other end if this area has it.
double audit_dc_lines(const grid::Grid& area, const solver::AreaReport& report, Rules rules);

}  // namespace tieline::node
