#pragma once

// A plain central power flow: Newton's method, straight to the whole problem.

#include <optional>
#include <vector>

#include "solver_support/root_grade.hpp"

namespace tieline::solver::testing {

/// The stored voltages, or those of `base` with its limit states, turned to the reference buses of `network`.
CentralState start_of(const grid::Grid& grid, const WholeNetwork& network, const CentralState* base);

/// From the stored voltages or, for an outage, from `base`, with or without headroom. The search ends at an ordinary
/// one that has it.
std::vector<Root> find_roots(const Island& island, const CentralState* base = nullptr);

/// A base case from the stored voltages. Only the main island must have a solution.
std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics);

/// The exact solution that Newton's method reaches from `state`, with the same limit states.
std::optional<CentralState> refine(const grid::Grid& grid, Physics physics, CentralState state);

}  // namespace tieline::solver::testing
