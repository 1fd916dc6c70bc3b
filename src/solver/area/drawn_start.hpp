#pragma once

#include <cstdint>

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// Like `relieve`, with each plant in a limit state that `draw` decides, and well inside that state. The same draw
/// gives the same on every replica, and wherever the borders run.
void relieve_in_drawn_states(Problem& problem, std::uint64_t draw);

}  // namespace tieline::solver
