#include "solver/islands/idle_units.hpp"

#include <algorithm>
#include <set>

namespace tieline::solver {
namespace {

std::set<int> pieces_with_slack(const Network& network, const Pieces& pieces) {
  std::set<int> names;
  for (const Unit& unit : network.units) {
    if (unit.running && unit.weight > 0 && !unit.is_outsider && pieces.piece_of(unit.bus) >= 0) {
      names.insert(pieces.piece_of(unit.bus));
    }
  }
  return names;
}

}  // namespace

bool lacks_slack(const Network& network, const Pieces& pieces) {
  // A reference of a later rank is only somebody's choice of an angle.
  if (std::ranges::any_of(network.buses, [](const Bus& bus) { return bus.is_reference && bus.reference_rank == 0; })) {
    return false;
  }
  const std::set<int> sharing = pieces_with_slack(network, pieces);
  return sharing.empty() || *sharing.begin() >= network.tie_count();
}

void let_idle_units_share(const Network& network, const Pieces& pieces, grid::Grid& grid) {
  const std::set<int> sharing = pieces_with_slack(network, pieces);
  for (grid::Generator& unit : grid.generators) {
    unit.always_shares = !sharing.contains(pieces.piece_of(unit.bus));
  }
}

}  // namespace tieline::solver
