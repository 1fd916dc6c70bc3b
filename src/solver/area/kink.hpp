#pragma once

// Many units sit at PMAX or PMIN, so they share the slack on one side of zero alone. The base case's slack is near
// zero, and an outage often takes it across. An area's linear response to the slack is then
//
//   slopes at the base solution * change of the slack + kink * the part of the slack that is past zero

#include <vector>

#include "solver/algebra/bordered_lu.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

struct Kink {
  std::vector<Pair> halfway;  ///< By node: the kink of dF/d(slack), after the forward solve.
  std::vector<float> flows;   ///< That of P and Q into each live half tie. Empty if there is none.
};

Kink find_kink(const Network& network, double base_slack, const BorderedLu& factors);

/// `slack` if zero lies between it and the base case's, or else 0.
inline double past_zero(double slack, double base_slack) {
  return (slack > 0) == (base_slack > 0) ? 0 : slack;
}

}  // namespace tieline::solver
