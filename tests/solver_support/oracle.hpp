#pragma once

// A plain central power flow: full Newton on KLU, with reactive limits switched between solves.

#include <optional>
#include <vector>

#include "solver_support/whole_network.hpp"

namespace tieline::solver::testing {

/// By bus.
struct CentralState {
  std::vector<bool> energised;
  std::vector<double> vm;
  std::vector<double> va;
  std::vector<int> limit;  ///< 1 at QMAX, -1 at QMIN.
  double slack = 0;
};

/// From the stored voltages or, for an outage, from `base`. Nothing if it finds no solution within the headroom.
std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics,
                                            const CentralState* base = nullptr);

}  // namespace tieline::solver::testing
