#pragma once

// A plain central power flow: full Newton on KLU, with reactive limits switched between solves.

#include <algorithm>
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

  /// The equations also have roots at a small part of rated voltage and at several times it.
  [[nodiscard]] bool is_plausible() const { return std::ranges::min(vm) > 0.25 && std::ranges::max(vm) < 1.5; }
};

/// From the stored voltages or, for an outage, from `base`. Nothing if it finds no solution within the headroom.
std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics,
                                            const CentralState* base = nullptr);

/// The exact solution that Newton's method reaches from `state`, with the same limit states.
std::optional<CentralState> refine(const grid::Grid& grid, Physics physics, CentralState state);

}  // namespace tieline::solver::testing
