#pragma once

// An area's true equations, with its plants free to reach their limits, against the other areas' tangents. It shows
// most of what a linear forecast misses, and takes no message. It only steers the search for a plan.

#include <optional>
#include <span>

#include "solver/relief/linear_island.hpp"

namespace tieline::solver {

/// `from` has joined the `others`, and `network` is its own with other schedules, setpoints or shunts. Nothing if
/// Newton's method finds no state nearby.
std::optional<LinearIsland> rehearse(const LinearIsland& from, Network network,
                                     std::span<const peer::Tangent* const> others);

}  // namespace tieline::solver
