#include "grid/model/moved_state.hpp"

#include <algorithm>

#include "grid/model/resonance.hpp"
#include "grid/model/unit_limits.hpp"

namespace tieline::grid {

void take_out(const Outage& outage, Grid& grid) {
  for (const std::int32_t branch : outage.branches) {
    grid.branches[branch].circuit.in_service = false;
  }
  for (const std::int32_t unit : outage.generators) {
    grid.generators[unit].in_service = false;
  }
}

bool is_legal(const Grid& grid, const Alteration& altered, const Outage& outage, Physics physics) {
  bool changes_loops = false;
  for (const auto& [line, circuit] : altered.circuits) {
    const Circuit& before = circuit_at(grid, line);
    changes_loops = changes_loops || (circuit.in_service && (!before.in_service || circuit.x_pu != before.x_pu));
  }
  const auto reads_new_limits = [&](const auto& moved) {
    const auto& [position, unit] = moved;
    return unit.in_service && (!grid.generators[position].in_service || unit.pmin_mw > unit.pmax_mw);
  };
  if (!changes_loops && std::ranges::none_of(altered.generators, reads_new_limits)) {
    return true;
  }
  Grid state = grid;
  altered.apply_to(state);
  take_out(outage, state);
  return !find_contradiction(state, physics) && !find_shared_slope(state) &&
         (!changes_loops || resonant_loop(state).empty());
}

}  // namespace tieline::grid
