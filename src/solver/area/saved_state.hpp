#pragma once

// An area's state as it is stored.

#include <utility>

#include "proto/results.pb.h"
#include "solver/area/interior.hpp"

namespace tieline::solver {

center::SavedState save_base(const Interior& interior);
State load_base(const center::SavedState& saved, const Network& network);

/// With the voltages of the X-nodes alone, or of every node, and the modes that differ from those of `base`.
center::SavedState save_outage(const Interior& interior, const Change& change, const State& base, bool whole);
/// What was not saved is taken from `state`, the base solution.
std::pair<Change, State> load_outage(const center::SavedState& saved, State state);

}  // namespace tieline::solver
