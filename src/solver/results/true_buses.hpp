#pragma once

#include <memory>

#include "solver/results/report.hpp"

namespace tieline::solver {

/// The solver keeps some switches as branches, and so cuts a bus into pieces. This gives one voltage violation and one
/// weak bus for each true bus of each state, with its tightest limit and under its first busbar. `report` names each
/// outage by its own key. A solution by the rules of 0.7.0 keeps the rows that were published.
std::shared_ptr<const AreaReport> by_true_buses(std::shared_ptr<const AreaReport> report, const AreaSolver& solver,
                                                const grid::Snapshot& readings);

}  // namespace tieline::solver
