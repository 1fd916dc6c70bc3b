#include "study/own_network.hpp"

#include <algorithm>

#include "solver/area/violations.hpp"

namespace tieline::study {

OwnNetwork::OwnNetwork(const Inputs& inputs)
    : grid_(grid::with_snapshot(inputs.solver->model().grid, inputs.readings)),
      network_(solver::build_network(grid_, inputs.solver->physics())) {}

double OwnNetwork::tied_load_mw() const {
  std::vector<solver::Node> tied;
  for (solver::Node bus = 0; bus < network_.bus_count(); ++bus) {
    if (const int piece = pieces_.piece_of(bus); piece >= 0 && piece < network_.tie_count()) {
      tied.push_back(bus);
    }
  }
  return solver::stake_at(network_, tied).load_mw;
}

std::vector<solver::Unit> OwnNetwork::units_in(const peer::Island& island) const {
  std::set<int> inside;
  for (const grid::HalfTie& tie : grid_.ties) {
    if (tie.circuit.in_service && std::ranges::binary_search(island.ties(), raw(tie.id))) {
      inside.insert(pieces_.piece_of(tie.bus));
    }
  }
  std::vector<solver::Unit> units;
  std::ranges::copy_if(network_.units, std::back_inserter(units), [&](const solver::Unit& unit) {
    return unit.generates() && inside.contains(pieces_.piece_of(unit.bus));
  });
  return units;
}

}  // namespace tieline::study
