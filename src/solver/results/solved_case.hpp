#pragma once

#include <optional>

#include "solver/results/report.hpp"

namespace tieline::solver {

/// An area standing alone, in the state of `report`: a case that any power flow solves to the voltages it holds.
///
/// Dark and unsolved buses are isolated, and what `outage` takes from this area is out of service. Each tie, then each
/// DC terminal, becomes a generator of fixed output after the area's own. A bus whose units are at a reactive limit is
/// a PQ bus, and every island has one reference bus.
grid::Grid solved_case(const AreaSolver& solver, const grid::Snapshot& snapshot, const AreaReport& report,
                       std::optional<OutageKey> outage);

}  // namespace tieline::solver
