#include "grid/model/islands.hpp"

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

}  // namespace tieline::grid
