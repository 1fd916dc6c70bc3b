#pragma once

// A few weighted sums of the changes of an area's tie flows. Near a series resonance, states with the same X-node
// voltages and residuals within the tolerance differ widely in their flows, and a saved sketch says which was checked.

#include <array>
#include <optional>
#include <span>

#include "solver/area/base_solution.hpp"
#include "solver/area/interior.hpp"

namespace tieline::solver {

using FlowSketch = std::array<float, 3>;

/// `flow_changes_pu` has P and Q for each half tie that is live in the base case.
FlowSketch sketch_of(std::span<const double> flow_changes_pu);

/// Brings a rebuilt state's tie flows, and the reference bus's angle if that is given, back to those that were checked.
/// Gives the most by which a sum is still out, or nothing if it is another state, and stays so.
std::optional<double> match_sketch(Interior& interior, const center::BatchState& saved, const BaseSolution& base,
                                   std::optional<double> reference_angle_rad);

/// Solves an area that stands at its X-nodes, with the sketch as three more equations. They tell apart what a resonance
/// does not. False unless it ends with the residuals of a result, roughly.
bool solve_with_sketch(Interior& interior, const center::BatchState& saved, const BaseSolution& base);

}  // namespace tieline::solver
