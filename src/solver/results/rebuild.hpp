#pragma once

// A read solves the area's equations again, from the little that was saved of an outage.

#include "solver/area/settled.hpp"
#include "solver/results/saved_state.hpp"

namespace tieline::solver {

/// How much of a read is tried. In a large area, least squares cost far more than to store the state whole.
enum class Trial : std::uint8_t { whole, newton_only };

/// The rounding at a link of no impedance widens the tolerance of every bus, also on a feeder where so little power
/// moves a voltage far. Further Newton steps take that error away. Empty where there is none to speak of.
std::optional<Interior> refined(const Interior& balanced);

/// The area after an outage. `rotation_rad` is that of its result. It throws rather than give another state.
Interior rebuild(const Settled& area, const center::OutageState& saved, double rotation_rad);

/// A trial read, for where the equations may have another root or determine the state badly.
bool leads_back(const Settled& area, const StoredOutage& stored, const State& solution, Trial trial = Trial::whole);

/// For the general path: the shortest form from which `rebuild` comes back to `solution`, at its share of the outage.
center::SavedState save_for_reading(const Settled& area, const Interior& solution, const Change& change);

}  // namespace tieline::solver
