#pragma once

// A weak feeder from feeders.hpp on a network of real size, whose other plants and loads all carry power.

#include "solver_support/central_newton.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

class Host {
 public:
  /// Throws std::runtime_error if the oracle does not solve `grid`.
  explicit Host(grid::Grid grid);

  /// The seed picks the cut, the feeder and its bus. Half of all feeders are loaded until a dip of that bus by 0.002 to
  /// 0.02 pu takes them past their nose. The outages are some of the feeder's, and the nearest of the host's.
  [[nodiscard]] RandomStudy with_feeder(int seed) const;

 private:
  grid::Grid grid_;
  CentralState solved_;
};

}  // namespace tieline::solver::testing
