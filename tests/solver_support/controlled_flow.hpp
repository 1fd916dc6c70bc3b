// A central power flow with the controls, which shares no code or formulation with the product. Each regulated bus has
// a level among the unknowns, and the limit rules are one equation that is not smooth. It knows neither switches nor DC
// lines, and only one island and the shared slack.
#pragma once

#include <string>
#include <vector>

#include "solver_support/federation.hpp"

namespace tieline::solver::testing {

struct ControlAudit {
  std::vector<std::string> faults;
  std::vector<std::string> missed;        ///< Cases that only the central solver solves.
  std::vector<std::string> other_states;  ///< Legal ones, though it finds another from the base case.
  int solved = 0;
  int hard = 0;  ///< Of those, by the general path.
  /// Over all solved cases: groups that hold a distant bus, that are at a limit, or that have only some plants at one.
  int holding = 0;
  int limited = 0;
  int partly_limited = 0;
  double largest_difference_pu = 0;

  ControlAudit& operator+=(const ControlAudit& more);
};

/// Compares the voltages and the units' outputs of the base case and `outages`. `whole` has buses and branches.
ControlAudit audit_controls(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
                            Physics physics, const std::string& label = "");

}  // namespace tieline::solver::testing
