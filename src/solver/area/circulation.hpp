#pragma once

// A snapshot may close a short line across the last solution's voltages, or change a ratio or a shift. The start then
// drives hundreds of pu through that line, and the equations in polar form lead from there to a collapsed root. So does
// a curve, since the powers that relieve such a start put it beyond a fold. In currents the network is linear, and one
// solve takes the flow away.

#include <optional>

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// The problem's start, with the voltages at which the lines that carry such flows are in step with the rest, if all
/// buses go on drawing their currents and the X-nodes stand still. Nothing if there is no such line.
std::optional<State> without_circulating_flows(const Problem& problem);

}  // namespace tieline::solver
