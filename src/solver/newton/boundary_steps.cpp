#include "solver/newton/boundary_steps.hpp"

#include <algorithm>
#include <iterator>

namespace tieline::solver {
namespace {

std::vector<const BoundaryPart*> pointers_to(const Parts& parts) {
  std::vector<const BoundaryPart*> pointers;
  std::ranges::transform(parts, std::back_inserter(pointers), [](const auto& part) { return part.get(); });
  return pointers;
}

std::vector<int> x_nodes_of(const Parts& parts) {
  std::vector<int> x_nodes;
  for (const auto& part : parts) {
    x_nodes.insert(x_nodes.end(), part->x_nodes.begin(), part->x_nodes.end());
  }
  std::ranges::sort(x_nodes);
  return x_nodes;
}

}  // namespace

void BoundarySteps::solve(Parts busy, Parts quiet, Matrix& sides) {
  for (Parts* parts : {&busy, &quiet}) {
    std::erase_if(*parts, [](const auto& part) { return part->x_nodes.empty(); });
  }
  if (busy.empty()) {
    std::swap(busy, quiet);
  }
  const int x_count = sides.rows() / 2;
  if (quiet != quiet_) {
    quiet_ = std::move(quiet);
    std::vector<int> shared;
    std::ranges::set_intersection(x_nodes_of(busy), x_nodes_of(quiet_), std::back_inserter(shared));
    rest_.emplace(pointers_to(quiet_), x_count, std::move(shared));
    whole_.reset();
  }
  if (!whole_ || busy != busy_) {
    busy_ = std::move(busy);
    std::vector<const BoundaryPart*> parts = pointers_to(busy_);
    if (rest_) {
      parts.push_back(&rest_->equivalent());
    }
    whole_.emplace(parts, x_count);
  }
  if (rest_) {
    rest_->reduce(sides);
  }
  whole_->solve(sides);
  if (rest_) {
    rest_->expand(sides);
  }
}

}  // namespace tieline::solver
