#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

/// Branches that share a circuit identifier have the boundaries `NAME rank X`, by reactance. This gives NAME.
std::string without_rank(const std::string& boundary);
bool has_rank(const std::string& boundary);

/// The public name of the DC line that a unit ends: its label, or else its name. Empty for any other unit.
std::string_view dc_boundary(const Grid& grid, std::int32_t unit);

struct Namesake {
  std::string name;
  CenterId owner{};
};

/// Pairs the ends of different owners whose names differ only in their rank. The nearest ranks decide which ends have a
/// partner, and those pair in order of rank. Each pair is two positions, in rising order.
std::vector<std::array<std::size_t, 2>> nearest_namesakes(std::span<const Namesake> ends);

/// Gives each of the center's ties at a named boundary the ID, peer, end and nominal voltage that the federation has
/// for it. One that the federation does not list is left without a peer. Throws InputError if a numbered tie has such
/// an ID. A tie takes its `former_boundary` as its name if the federation has only that.
Grid with_boundaries(Grid grid, CenterId center, std::span<const Boundary> boundaries);

/// The names of the boundaries that the federation pairs otherwise than it did when this model was registered.
std::vector<std::string> outdated_boundaries(const Grid& model, CenterId center, std::span<const Boundary> boundaries);

}  // namespace tieline::grid
