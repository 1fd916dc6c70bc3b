#pragma once

// States to start Newton's method from.

#include <vector>

#include "grid/model.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// An earlier solution, with its angles turned to the reference.
struct Seed {
  State state;
  std::vector<std::uint8_t> energised;
};

/// The model's voltages, with the buses that they show to be at a limit.
State stored_state(const grid::Grid& grid, const Network& network);

/// A bus that was dark takes a neighbour's voltage or, if it has none that was not, its `stored` one.
State seeded_state(const Seed& seed, const Network& network, const State& stored);

State flat_state(const Network& network);

/// Every plant that can holds its voltage.
void release(const Network& network, State& state);

/// At a `ramp` of 0 nothing is injected, transformed or charged, so the flat state is a solution. At 1 it is `grid`.
grid::Grid ramped(grid::Grid grid, double ramp);

}  // namespace tieline::solver
