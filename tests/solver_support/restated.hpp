#pragma once

// What docs/controls.md says that an outage and its moves make of a named model, with none of the solver's code.

#include <map>
#include <span>
#include <vector>

#include "grid/model/equipment.hpp"

namespace tieline::solver::testing {

/// The model in that state, as a snapshot would give it.
grid::Grid restated(grid::Grid model, const grid::Outage& outage, std::span<const grid::Move> moves);

/// For each node, the first that closed switches join to it.
std::vector<int> buses_of_nodes(const grid::Grid& state);
/// The same, through branches too.
std::vector<int> islands_of_nodes(const grid::Grid& state);
/// By the first nodes of those that have any. It is the load that chooses the main part.
std::map<int, double> loads_of_islands(const grid::Grid& state);

/// Whether the outage names any equipment that is in service at a lit node, or none at all.
bool fires_its_schemes(const grid::Grid& model, const grid::Outage& outage, const std::vector<bool>& lit);

struct Lost {
  double load_mw = 0;
  double generation_mw = 0;
};

/// `was_lit` and `is_lit` are by node, before and after.
Lost lost_by(const grid::Grid& model, const grid::Outage& outage, std::span<const grid::Move> moves,
             const std::vector<bool>& was_lit, const std::vector<bool>& is_lit);

}  // namespace tieline::solver::testing
