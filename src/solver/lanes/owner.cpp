#include "solver/lanes/owner.hpp"

#include <algorithm>
#include <numeric>

#include "solver/lanes/batch_conductor.hpp"

namespace tieline::solver {
namespace {

VoltageGrid grid_of(const Interconnection& whole, const BoundaryPart& own) {
  std::string exponents;
  for (const Interconnection::XNode& x_node : whole.x_nodes) {
    exponents += VoltageGrid::exponent_for(x_node.admittance_pu, false);
  }
  for (const int x_node : own.x_nodes) {
    exponents[x_node] = VoltageGrid::exponent_for(whole.x_nodes[x_node].admittance_pu, true);
  }
  return VoltageGrid(std::move(exponents));
}

Owner::Party party_of(CenterId center, const Interconnection& whole, const VoltageGrid& grid) {
  const BoundaryPart& part = whole.parts.at(center);
  std::vector<int> rows;
  std::string exponents;
  for (const int x_node : part.x_nodes) {
    rows.insert(rows.end(), {2 * x_node, 2 * x_node + 1});
    exponents += grid.exponents()[x_node];
  }
  rows.push_back(2 * static_cast<int>(whole.x_nodes.size()));
  return {center, &part, std::move(rows), VoltageGrid(exponents), fingerprint_of(part)};
}

Surroundings surroundings_of(const BoundaryPart& own, const BoundaryPart& outside) {
  BoundaryPart closed{std::vector<int>(own.x_nodes.size()), own.jacobian};
  std::iota(closed.x_nodes.begin(), closed.x_nodes.end(), 0);
  const int size = own.jacobian.rows() * own.jacobian.columns();
  std::transform(closed.jacobian[0], closed.jacobian[0] + size, outside.jacobian[0], closed.jacobian[0], std::plus{});
  Matrix inverse(own.jacobian.columns(), own.jacobian.rows());
  for (int row = 0; row < inverse.columns(); ++row) {
    inverse[row][row] = 1;
  }
  GaugedLu(closed).solve(inverse);
  return {outside.jacobian, std::move(inverse)};
}

}  // namespace

Owner::Owner(std::shared_ptr<const LaneArea> own_area, std::shared_ptr<const Interconnection> whole,
             std::vector<std::vector<int>> batches, GeneralPath general_path, OutageMemory& outage_memory)
    : area(std::move(own_area)),
      interconnection(std::move(whole)),
      general(std::move(general_path)),
      memory(outage_memory),
      halves(interconnection->x_nodes.size()),
      batches_(std::move(batches)) {
  const CenterId center = area->base->solver->center();
  const BoundaryPart& own = area->base->part;
  if (own.x_nodes.empty() || batches_.empty()) {
    return;
  }
  grid = grid_of(*interconnection, own);
  std::vector<TieId> ids(halves.size());
  std::ranges::transform(interconnection->x_nodes, ids.begin(), &Interconnection::XNode::id);
  ties = std::make_shared<const std::vector<TieId>>(std::move(ids));
  self = party_of(center, *interconnection, grid);
  std::vector<const BoundaryPart*> parts;
  for (const auto& [other, part] : interconnection->parts) {
    for (const int x_node : part.x_nodes) {
      ++halves[x_node];
    }
    if (other != center) {
      others.push_back(party_of(other, *interconnection, grid));
      parts.push_back(&part);
    }
  }
  reduction.emplace(parts, static_cast<int>(halves.size()), own.x_nodes);
  surroundings = surroundings_of(own, reduction->equivalent());
}

void Owner::solve_boundary(Matrix& sides) const {
  reduction->reduce(sides);
  const Matrix own = gather(sides, std::span(self.rows).first(self.rows.size() - 1));
  Matrix steps(surroundings->closed.rows(), sides.columns());
  multiply_add(steps.view(), 1, surroundings->closed.view(), own.view());
  scatter(steps, self.rows, sides);
  reduction->expand(sides);
}

std::shared_ptr<Conductor> Owner::conduct(std::size_t batch) const {
  return conduct_batch(shared_from_this(), batches_.at(batch));
}

std::shared_ptr<const OutageOwner> own_outages(std::shared_ptr<const LaneArea> area,
                                               std::shared_ptr<const Interconnection> interconnection,
                                               std::vector<std::vector<int>> batches, GeneralPath general,
                                               OutageMemory& memory) {
  return std::make_shared<Owner>(std::move(area), std::move(interconnection), std::move(batches), std::move(general),
                                 memory);
}

}  // namespace tieline::solver
