#pragma once

// A read's last resort. What the lanes find for a held area depends on its base solution and the question alone, and
// for an area with no tie on its base solution and the outage. So they can take the same steps again.

#include <optional>

#include "solver/lanes/batches.hpp"

namespace tieline::solver {

struct LaneCase;

/// Where the lanes end for a saved outage, if they end with its limit states. An owner with ties is held at its
/// X-nodes, as it was not when it was solved, so it may end elsewhere.
std::optional<State> replay(const LaneArea& area, const center::BatchState& saved);

/// For an owner that has kept its voltages: tries the replay, and adds them all to `saved` if it does not come back.
void make_readable(const LaneArea& area, const LaneCase& solved, center::BatchState& saved);

}  // namespace tieline::solver
