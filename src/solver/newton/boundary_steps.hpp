#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

using Parts = std::vector<std::shared_ptr<const BoundaryPart>>;

/// Factors the boundary system again and again, each time only as far as it has changed. The quiet areas' parts seldom
/// do, so they are reduced to the X-nodes that they share with the busy ones.
class BoundarySteps {
 public:
  BoundarySteps(int x_count, std::vector<int> shared) : x_count_(x_count), shared_(std::move(shared)) {}

  std::shared_ptr<const Reduction> reduce(Parts quiet);
  /// `rest` comes from `reduce`. Some part has an X-node.
  const BoundaryLu& factor(Parts busy, std::shared_ptr<const Reduction> rest);

 private:
  int x_count_;
  std::vector<int> shared_;
  Parts quiet_;
  std::shared_ptr<const Reduction> reduced_;
  Parts busy_;
  std::shared_ptr<const Reduction> rest_;
  std::optional<BoundaryLu> whole_;
};

}  // namespace tieline::solver
