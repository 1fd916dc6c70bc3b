#include "solver/newton/frozen.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {

Frozen::Frozen(std::shared_ptr<const Reduction> rest, Matrix sides, std::vector<double> point)
    : rest_(std::move(rest)), sides_(std::move(sides)), origin_(std::move(point)) {
  rest_->reduce(sides_);
}

std::vector<double> Frozen::change_to(std::span<const double> point) const {
  std::vector<double> change(origin_.size());
  std::ranges::transform(point, origin_, change.begin(), std::minus{});
  return change;
}

void Frozen::subtract_flows(std::span<const double> point, Matrix& sides) const {
  const BoundaryPart& equivalent = rest_->equivalent();
  const std::vector<double> flows = equivalent.change_of_flows(change_to(point));
  for (int place = 0; place < std::ssize(flows); ++place) {
    const int row = row_of(equivalent.x_nodes, place);
    sides[row][0] += sides_[row][0] - flows[place];
  }
}

std::vector<double> Frozen::steps_to(std::span<const double> point, std::span<const int> busy_x_nodes) const {
  const std::vector<double> change = change_to(point);
  Matrix steps = sides_;
  for (const int row : rows_of(busy_x_nodes)) {
    steps[row][0] = change[row];
  }
  steps[steps.rows() - 1][0] = change.back();
  rest_->expand(steps);
  return {steps[0], steps[steps.rows()]};
}

std::vector<double> Frozen::strains(std::span<const double> point) const {
  const std::vector<int>& shared = rest_->equivalent().x_nodes;
  const std::vector<double> change = change_to(point);
  double rotation = 0;
  for (const int x_node : shared) {
    rotation += change[2 * x_node] / static_cast<double>(shared.size());
  }
  std::vector<double> strains(change.size() / 2);
  for (const int x_node : shared) {
    strains[x_node] = std::max(std::abs(change[2 * x_node] - rotation), std::abs(change[2 * x_node + 1]));
  }
  return strains;
}

}  // namespace tieline::solver
