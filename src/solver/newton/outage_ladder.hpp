#pragma once

#include "solver/newton/walk.hpp"

namespace tieline::solver {

/// `base` is the base solution, with the quiet parties' answers there. On success the walk is at a position where every
/// area has evaluated its true equations, and they hold.
Task<bool> solve_outage(Walk& walk, const Position& base);

}  // namespace tieline::solver
