#pragma once

// Holds each verdict to what the oracle finds. These throw std::runtime_error at the first fault.

#include <optional>
#include <string>
#include <vector>

#include "solver_support/audit.hpp"
#include "solver_support/reported.hpp"

namespace tieline::solver::testing {

/// What a federation says of one outage.
struct Verdict {
  peer::Reason no_solution = peer::REASON_NONE;
  std::optional<Reported> solved;
  bool connected = false;
  double margin = 0;  ///< This and the rest are of a collapse.
  double last_share = 0;
  CentralState last_state;  ///< Only its voltages.
};

/// Checks a solved state against the equations, the limits and the lists.
Verdict read_verdict(const Solve& run, const std::string& id, const Reported& base, const grid::Grid& after,
                     Physics physics);

Audit judge_verdict(const std::string& name, const Verdict& verdict, const Reported& base, const grid::Grid& after,
                    Physics physics);

/// Of the one island that `islands` marks as solved. `ours` is null if it was refused.
Audit judge_base_island(const std::string& name, const Reported* ours, peer::Reason refusal, const grid::Grid& grid,
                        Physics physics, const Islands& islands);

}  // namespace tieline::solver::testing
