#pragma once

#include <vector>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

/// A Reduction in single precision, for steps of which only the first digits matter. It takes under half the time.
class RoundedReduction {
 public:
  /// `exact` must outlive it.
  explicit RoundedReduction(const Reduction& exact);

  void reduce(SingleMatrix& sides) const;
  void expand(SingleMatrix& steps) const;

 private:
  struct Front {
    std::span<const int> inner_rows;
    std::span<const int> outer_rows;
    /// inner^-1, above outer_by_inner times that. A stiff tie would magnify the rounding between two products.
    SingleMatrix passing;
    SingleMatrix response;
  };

  std::vector<Front> fronts_;
};

}  // namespace tieline::solver
