#pragma once

// From an area's results to what its center's clients read, for a solution and a study alike.

#include <memory>
#include <string_view>

#include "node/service/client_service.hpp"
#include "solver/results/results.hpp"

namespace tieline::node {

struct AreaSource {
  std::shared_ptr<const solver::AreaSolver> solver;
  std::shared_ptr<const grid::Snapshot> readings;
  const center::AreaResults& results;
};

struct OutagePlace {
  int position = 0;  ///< In the assessment.
  bool is_settled = false;
};

/// Refuses an outage whose verdict is not the `expected` one, so that no caller takes one state for the other.
/// `subject` names the assessment in that message.
Answer<OutagePlace> locate(solver::OutageKey outage, peer::Reason expected, const peer::Assessment& assessment,
                           std::string_view subject);

/// About the most that a read of these results takes: its report, and its text while that is written.
std::size_t bytes_to_read(const solver::AreaSolver& solver, const center::AreaResults& results);

/// These two are for computing threads.
AreaRead read_base_case(const AreaSource& source);
AreaRead read_outage(const AreaSource& source, const peer::Assessment& assessment, const solver::StateIndex& states,
                     OutagePlace place);

}  // namespace tieline::node
