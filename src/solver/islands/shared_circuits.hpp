#pragma once

// A neighbour that has no table of a tie's tap states the circuit at one of its positions. The tap's owner then shares
// that circuit in place of the untapped one, and so never tells where the tap stands. Two owners whose tables rest on
// different circuits share a step that both have.

#include "grid/model/model.hpp"
#include "solver/island.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {

grid::Circuit circuit_of(const peer::Half& half);
void state_circuit(const grid::Circuit& circuit, peer::Half& half);
bool same_values(const grid::Circuit& a, const grid::Circuit& b);

/// Gives the positions of the ties that now share another circuit.
std::vector<int> share_circuits(const peer::Circuits& offered, grid::Grid& grid);

/// For the offers that `answer` has not taken, though the tie has a table here.
void add_first_steps(const peer::Circuits& offered, const grid::Grid& grid, peer::Circuits& answer);

/// Asks only if two owners differ. The outlines get what their centers declare in the end.
Task<peer::Circuits> agree_on_circuits(Channel& channel, PerCenter<peer::Outline>& outlines);

}  // namespace tieline::solver
