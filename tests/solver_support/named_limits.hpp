#pragma once

// Which violations docs/named-models.md says that a state of a named model has, with none of the solver's code.

#include <complex>
#include <span>
#include <string>
#include <vector>

#include "solver/results/report.hpp"

namespace tieline::solver::testing {

struct NamedState {
  grid::Grid grid;
  std::vector<std::complex<double>> voltages;  ///< By node, and 0 at a dark one.
  std::vector<BranchReport> flows;             ///< By branch.

  [[nodiscard]] double flow(int branch, bool at_to_end, grid::FlowUnit unit) const;
};

/// What is missing from `listed`, false, repeated, or has the wrong limit. `base` is null for the base case itself.
std::vector<std::string> faults_of_violations(std::span<const ViolationReport> listed, const NamedState& state,
                                              const NamedState* base);

}  // namespace tieline::solver::testing
