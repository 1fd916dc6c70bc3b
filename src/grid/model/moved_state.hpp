#pragma once

#include "base/federation.hpp"
#include "grid/model/moves.hpp"

namespace tieline::grid {

/// Takes its branches and generators out of service.
void take_out(const Outage& outage, Grid& grid);

/// Whether a snapshot could state what a bus-branch grid has become, once it is altered and has then lost `outage`.
/// The grid itself must be such a state.
bool is_legal(const Grid& grid, const Alteration& altered, const Outage& outage, Physics physics);

}  // namespace tieline::grid
