#pragma once

// An estimate needs the absent center's equivalent as it was in the latest solution. So that is part of the solution:
// a few other centers seal it with their outages' states, which last for as long as the solution is the latest.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "solver/solver.hpp"

namespace tieline::round {

using KeptEquivalents = solver::PerCenter<std::shared_ptr<const peer::Equivalent>>;

/// Those that follow it among the solution's `centers`, which are in order.
std::vector<CenterId> keepers_of(CenterId center, std::span<const CenterId> centers);
std::vector<CenterId> kept_by(CenterId keeper, const Membership& membership);

/// `states` are a solver::AreaRecord's.
void append_equivalents(const KeptEquivalents& kept, std::string& states);
std::optional<peer::Equivalent> kept_equivalent(CenterId center, const std::string& states);

}  // namespace tieline::round
