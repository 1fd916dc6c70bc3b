#pragma once

// Whether a piece with a tie is live shows only once the islands are known. So its area tells what that depends on, and
// the base case's driver says which are dark.

#include "solver/islands/idle_units.hpp"

namespace tieline::solver {

/// For the pieces whose units hold only the voltage of other pieces. One that shares the slack lists itself as well.
/// `network` is that of `grid`.
void declare_watched_pieces(const grid::Grid& grid, const Network& network, const Pieces& pieces,
                            peer::Outline& outline);

/// Units that watch other islands hold no voltage, and count only if they share the slack.
void discount_stray_units(std::vector<Part>& parts, PerCenter<peer::Outline>& outlines);

/// Those with a closed half in a part that has no unit, in order.
TieIds dark_ties_of(const std::vector<Part>& parts, const PerCenter<peer::Outline>& outlines);

/// So that such a unit carries no part after an outage. Whether any did. `network` is that of `grid`.
bool stop_regulating_dark_buses(const TieIds& dark_ties, const Network& network, const Pieces& pieces,
                                grid::Grid& grid);

/// What stands at a dark bus bears no part of what a scheme shares out. `network` is that of `grid`.
void cut_off_dark_buses(const TieIds& dark_ties, const Network& network, const Pieces& pieces, grid::Grid& grid);

}  // namespace tieline::solver
