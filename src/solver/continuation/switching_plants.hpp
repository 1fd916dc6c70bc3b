#pragma once

// The conductor's side of area/plant_response.hpp.

#include "solver/area/plant_response.hpp"
#include "solver/continuation/linearisation.hpp"

namespace tieline::solver {

/// At a point where every area has answered. `others` follows the parties.
bool limits_allow_one_state(const Linearisation& point, const peer::PlantResponse& own,
                            std::span<const peer::PlantResponse> others);

}  // namespace tieline::solver
