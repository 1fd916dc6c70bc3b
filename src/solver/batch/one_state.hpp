#pragma once

// The test of area/plant_response.hpp on the fast path: at the base voltages, in the network after the outage. It
// covers every plant that any step has switched, and takes their responses from those that the steps needed.

#include "solver/batch/outage_iteration.hpp"

namespace tieline::solver {

/// Whether those plants could work against each other once the lines are cut, if the area's contrary lines did not act
/// as they do at the base voltages. That is, whether K - doubt E of contrary_lines.hpp is not positive definite.
/// Each plant has its own doubt of the capacitors.
bool lean_on_contrary_lines(const LinearModel& model, std::span<const Correction::Cut> cuts,
                            std::span<const int> plants, std::span<const double> capacitor_doubts);

/// At an area whose regulators `plants` have switched in another center's outage.
peer::PlantResponse held_plant_response(const LaneArea& area, std::span<const int> plants, double tie_weight,
                                        bool is_loose);

/// At the owner, for the attempts that have closed. `model` watches its X-nodes and the slack.
void fail_where_limits_allow_several_states(const Owner& owner, const LinearModel& model, Attempts attempts);

}  // namespace tieline::solver
