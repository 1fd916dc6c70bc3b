#include "grid/model/islands.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

namespace tieline::grid {

std::vector<BusIndex> islands_of(const Grid& grid) {
  boost::disjoint_sets_with_storage<> joined(grid.buses.size());
  const auto is_there = [&](BusIndex bus) { return grid.buses[bus].type != BusType::isolated; };
  for (const Branch& branch : grid.branches) {
    if (branch.circuit.in_service && is_there(branch.from) && is_there(branch.to)) {
      joined.union_set(branch.from, branch.to);
    }
  }
  std::vector<BusIndex> islands(grid.buses.size());
  for (BusIndex bus = 0; bus < islands.size(); ++bus) {
    islands[bus] = joined.find_set(bus);
  }
  return islands;
}

void stop_regulating_other_islands(Grid& grid) {
  const auto is_remote = [](const Generator& unit) { return unit.regulates && unit.regulated_bus() != unit.bus; };
  if (std::ranges::none_of(grid.generators, is_remote)) {
    return;
  }
  const std::vector<BusIndex> islands = islands_of(grid);
  std::vector<bool> is_tied(islands.size());
  for (const HalfTie& tie : grid.ties) {
    if (tie.circuit.in_service && grid.buses[tie.bus].type != BusType::isolated) {
      is_tied[islands[tie.bus]] = true;
    }
  }
  for (Generator& unit : grid.generators) {
    const BusIndex own = islands[unit.bus];
    const BusIndex watched = islands[unit.regulated_bus()];
    if (unit.in_service && own != watched && !(is_tied[own] && is_tied[watched])) {
      unit.regulates = false;
    }
  }
}

}  // namespace tieline::grid
