#pragma once

// Which buses of a whole grid are alive, and together.

#include <vector>

#include "grid/model/model.hpp"

namespace tieline::solver::testing {

struct Islands {
  static constexpr int dark = -1;

  std::vector<int> of_bus;   ///< The main island is 0.
  std::vector<bool> solved;  ///< By island. One that is not has no voltages, though its DC lines run on.
  /// Units that count as the largest of their islands, though another center has one that is as large or a little
  /// larger.
  std::vector<int> preferred_units;

  [[nodiscard]] int count() const { return static_cast<int>(solved.size()); }
  [[nodiscard]] bool is_solved(int bus) const { return of_bus[bus] != dark && solved[of_bus[bus]]; }
  [[nodiscard]] bool joins(const grid::Branch& branch, int island) const {
    return branch.circuit.in_service && of_bus[branch.from] == island && of_bus[branch.to] == island;
  }
  /// With no other solved.
  [[nodiscard]] Islands only(int island) const;
};

/// Every island that has a running unit, or the one with the most load if none has.
Islands base_islands(const grid::Grid& grid);

/// The main part of each island of `base`, under the same number.
Islands surviving_islands(const grid::Grid& after, const Islands& base);

/// Centers compare their loads and units only roughly, so they may take one near equal for another. These are all the
/// outcomes, the exact one first. `base` is null for a base case.
std::vector<Islands> permitted_islands(const grid::Grid& grid, const Islands* base);

/// By terminal: whether its line is in service and alive at both ends.
std::vector<bool> running_terminals(const grid::Grid& grid, const Islands& islands);

grid::Grid without(grid::Grid grid, const grid::Outage& outage);

}  // namespace tieline::solver::testing
