#pragma once

// States to start Newton's method from.

#include <vector>

#include "grid/model/model.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// An earlier solution, with its angles turned to the reference.
struct Seed {
  State state;
  std::vector<std::uint8_t> energised;
  bool is_split = false;  ///< The interconnection had several islands, each with angles of its own.
};

/// The model's voltages, with the buses that they show to be at a limit.
State stored_state(const grid::Grid& grid, const Network& network);

/// A bus that was dark takes a neighbour's voltage or, if it has none that was not, its `stored` one.
State seeded_state(const Seed& seed, const Network& network, const State& stored);

State flat_state(const Network& network);

/// All at 1 pu, with the angles that the transformers' shifts alone would give, spread from the X-nodes if `voltages`
/// gives theirs. Every plant holds its voltage.
State no_load_state(const Network& network, std::span<const double> voltages);

/// At a `share` of 0 nothing is injected or charged, and every ratio and shift suits `no_load`, which is then a
/// solution. At 1 it is `grid`.
grid::Grid ramped(grid::Grid grid, const State& no_load, double share);

/// Leaves no unit any headroom, so that all share the imbalance, in the proportions of `full`.
void spread_slack(Network& network, const Network& full);

/// Ties are seldom open by so much on average, so two areas whose angles say so have different references.
inline constexpr double least_change_of_reference_rad = 0.5;

/// The mean of the gaps between two sets of angles, or 0 if that is under `least_rad`.
double change_of_reference(std::span<const double> gaps_rad, double least_rad);

/// Turns the whole state, if these voltages of its live X-nodes are on another reference.
void turn_to_x_nodes(const Network& network, std::span<const double> voltages, State& state);

}  // namespace tieline::solver
