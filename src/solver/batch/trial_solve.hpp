#pragma once

// A read solves an area while it is held at its X-nodes. If the area resonates, an outage can leave it another root
// nearby, which the owner's solve does not show, since its X-nodes give way. A trial read finds that out, at the cost
// of several factorisations. Most outages are spared it by a solve in the lanes, held as the read will be.

#include <span>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// For an owner's solved cases. Takes the `trial_voltages` from those that the base factors lead back to in a few
/// iterations, which is what spares another center's outage its trial read.
void spare_trial_reads(const LaneArea& area, const BoundaryGrid& grid, std::span<LaneCase* const> solved);

}  // namespace tieline::solver
