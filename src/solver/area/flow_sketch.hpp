#pragma once

// A few weighted sums of the changes of an area's tie flows. Near a series resonance, states with the same X-node
// voltages differ widely in their flows, and a saved sketch says which one was checked.

#include <array>
#include <span>
#include <vector>

#include "solver/area/base_solution.hpp"

namespace tieline::solver {

using FlowSketch = std::array<float, 3>;

/// `flow_changes_pu` has P and Q for each half tie that is live in the base case.
FlowSketch sketch_of(std::span<const double> flow_changes_pu);

/// Those changes, for `network` at `state`.
std::vector<double> flow_changes_of(const Network& network, const State& state, const BaseSolution& base);

/// By node: the weights of one sum, on the half ties of `network` that are still live.
std::vector<Pair> sketch_weights(std::size_t sum, const Network& network, const BaseSolution& base);

/// Whether a residual at some bus moves the tie flows by much more than itself, while the X-nodes stand still. Only a
/// series capacitor can make it so.
bool resonates(const BaseSolution& base);

}  // namespace tieline::solver
