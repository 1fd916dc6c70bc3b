#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

using Parts = std::vector<std::shared_ptr<const BoundaryPart>>;

/// Solves the boundary system again and again, factoring only what has changed. The quiet areas' parts seldom do, so
/// they are reduced to the X-nodes of the busy ones.
class BoundarySteps {
 public:
  /// Replaces sides with steps. Some part has an X-node.
  void solve(Parts busy, Parts quiet, Matrix& sides);

 private:
  Parts busy_;
  Parts quiet_;
  std::optional<Reduction> rest_;
  std::optional<BoundaryLu> whole_;
};

}  // namespace tieline::solver
