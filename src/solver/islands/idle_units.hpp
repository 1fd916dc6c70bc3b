#pragma once

// Members that import all their power may have only units at 0 MW. If no island with a tie between members has another
// to share the slack, and no center has stated a reference, such units share it in each piece that has no other.

#include "solver/area/pieces.hpp"

namespace tieline::solver {

/// The area's part of that condition, under the shared rule.
bool lacks_slack(const Network& network, const Pieces& pieces);

/// `network` is that of `grid`, and must be built anew afterwards.
void let_idle_units_share(const Network& network, const Pieces& pieces, grid::Grid& grid);

}  // namespace tieline::solver
