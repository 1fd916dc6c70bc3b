#pragma once

// The rules that span rows, for a model in any format. The readers check each value's own range.

#include <optional>
#include <string>

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

struct Flaw {
  TableRow row;  ///< A tie's is in Table::tie.
  std::string cause;
  bool is_of_value = false;  ///< The cause begins with the name of one of the row's values.
};

/// `physics` says which limits are in use.
std::optional<Flaw> find_flaw(const Grid& grid, Physics physics);
/// The rules that a snapshot can break. `stated` is a model with that snapshot's readings.
std::optional<Flaw> find_flaw_in_state(const Grid& stated, Physics physics);

/// Such as "gen 3 (Unit B)'s QMIN is above QMAX".
std::string describe(const Flaw& flaw, const Grid& grid);

}  // namespace tieline::grid
