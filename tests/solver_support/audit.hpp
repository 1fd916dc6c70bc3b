#pragma once

// Judges a federation's results. Reactive limits can allow several answers, so a reported state is held to the rules
// that it must satisfy. The central solver exposes a false refusal, a low-voltage root, or a difference in voltage
// where the limit states are the same.

#include <span>
#include <string>
#include <vector>

#include "solver_support/federation.hpp"
#include "solver_support/oracle.hpp"

namespace tieline::solver::testing {

struct Audit {
  std::vector<std::string> faults;
  int both_solved = 0;
  int neither_solved = 0;
  int only_federation_solved = 0;
  int other_limit_states = 0;        ///< Among those that both solved.
  int lower_limit_states = 0;        ///< Among those: ours is 0.03 pu lower somewhere, though at a normal voltage.
  double largest_difference_pu = 0;  ///< Of a complex voltage, with the same limit states.

  Audit& operator+=(const Audit& more);
};

/// `whole` has the snapshot's values. Judges the base case and `outages`. If `whole` has lost its stored voltages,
/// the central solver may start its base case from `with_voltages`.
Audit audit(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages, Conditions conditions,
            const grid::Grid* with_voltages = nullptr);

}  // namespace tieline::solver::testing
