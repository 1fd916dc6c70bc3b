#pragma once

// Finds the main island of the interconnection from the areas' outlines.

#include <cstdint>
#include <optional>
#include <set>

#include "solver/solver.hpp"

namespace tieline::solver {

using TieSet = std::set<std::uint32_t>;

struct MainIsland {
  PerCenter<peer::Scope> scopes;
  TieSet live_ties;
  bool has_unit = true;
};

/// Nothing if it cannot be told without a survey. The ties in `dead` are open at both ends.
std::optional<MainIsland> main_island(const PerCenter<peer::Outline>& outlines, const TieSet& dead, Physics physics);

MainIsland main_island(const PerCenter<peer::Outline>& outlines, const TieSet& dead, Physics physics,
                       const PerCenter<peer::NewtonAnswer>& surveys);

}  // namespace tieline::solver
