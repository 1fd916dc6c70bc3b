#pragma once

// How far an outage still is from its solution, by the step that would close its tie mismatches. `mismatches` has the
// interconnection's rows, and a column for each outage, and has been through Reduction::reduce.

#include <span>
#include <vector>

#include "solver/batch/lane_case.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {

/// The most that the step moves an X-node, by the base equivalents alone, or any bus through the slack.
std::vector<double> boundary_errors(const Owner& owner, SingleMatrix mismatches);

/// The same, and for all buses of the owner, without the lost lines and with the limits that each case
/// has reached. This costs about as much as an iteration.
std::vector<double> corrected_errors(const Owner& owner, const LinearModel& model, std::span<LaneCase* const> cases,
                                     SingleMatrix mismatches);

}  // namespace tieline::solver
