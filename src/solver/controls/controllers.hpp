// Where a group of plants stands in the equations.
//
// A bus that may be regulated from afar, across a switch or by a compensator gets a *controller*: one more bus, with no
// line, that is never energised. The group is that bus's plant, so it has one limit state, which switches as any
// other's does. The members' own buses keep their reactive balance, in which each gets its share of the group's total.
//
// That total is what the network draws from the members, so a state has no further unknown. In a step, the controller's
// magnitude stands for the push, and its second equation holds the measured voltage or the output. Its pivot is the
// regulated bus's answer to the push, so it comes after those of the buses between.
#pragma once

#include <span>
#include <vector>

#include "grid/model/model.hpp"
#include "solver/algebra/bordered_lu.hpp"

namespace tieline::solver {

/// The push, for each unit of the step of a controller's magnitude. So that step is too small to count in any distance.
/// Where the buses before its pivot do not pass the push on, the least pivot of 1 is a droop of 1e-9 in the Jacobian.
inline constexpr double push_per_step = 0x1p30;

/// Those that any snapshot or outage could need. Only their paths depend on the grid's state.
std::vector<grid::Controller> controllers_for(const grid::Grid& grid);

/// With their buses, after all others.
grid::Grid with_controllers(grid::Grid grid, std::vector<grid::Controller> controllers);

/// Whether an order of the pivots that suits `known` also suits the same controllers with the paths of `wanted`.
bool covers_paths(std::span<const grid::Controller> known, std::span<const grid::Controller> wanted);

/// The controllers' part of the Jacobian's pattern.
std::vector<Pattern::LateNode> controller_nodes(const grid::Grid& grid);

/// The bus of each generator, and then of each DC terminal.
std::vector<Node> unit_buses(const grid::Grid& grid);

}  // namespace tieline::solver
