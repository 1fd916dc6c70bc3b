#pragma once

// A plain central power flow: Newton's method, straight to the whole problem.

#include <optional>

#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {

/// An unusual root is on the upper branch, but is outside 0.25 to 1.5 pu, has a line past a right angle, or has an
/// island in which no voltage is held. At a twinless one a bus falls, but no upper branch lies within those voltages.
enum class Quality : std::uint8_t { lower_branch, twinless, unusual, ordinary };

/// On the lower branch, some voltage falls by `slight_fall` or more when all setpoints rise by 1.
Quality quality_of(const grid::Grid& grid, Physics physics, const CentralState& state, double slight_fall = 0.07);

/// A plant holds a voltage in every solved island.
bool is_regulated(const grid::Grid& grid, Physics physics, const CentralState& state);

/// From the stored voltages or, for an outage, from `base`. Nothing unless it solves each of those that `islands` marks
/// as solved, within its headroom.
std::optional<CentralState> solve_islands(const grid::Grid& grid, Physics physics, const Islands& islands,
                                          const CentralState* base = nullptr);

/// The same, for the islands that the rules leave. In a base case, only the main island must have a solution.
std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics,
                                            const CentralState* base = nullptr);

}  // namespace tieline::solver::testing
