#pragma once

// A read solves the area again from the little that was saved of an outage.

#include "solver/area/settled.hpp"

namespace tieline::solver {

/// The shortest form from which `rebuild` comes back to `solution`.
center::SavedState save_for_reading(const Settled& area, const Interior& solution, const Change& change);

/// As solver::replay. It needs the base factors, so it is called only if the owner asked for it or Newton's method has
/// failed.
using Replay = std::function<std::optional<State>(const center::BatchState&)>;

/// The area after an outage, from either kind of saved state. `rotation_rad` is that of its result.
Interior rebuild(const Settled& area, const center::OutageState& saved, double rotation_rad, const Replay& replay);

}  // namespace tieline::solver
