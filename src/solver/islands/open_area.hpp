#pragma once

#include <memory>

#include "solver/area_solver.hpp"

namespace tieline::solver {

/// Hands each question about the base case to the island that it names, and solves the islands with no tie by itself.
std::shared_ptr<const AreaCase> open_area(const std::shared_ptr<const ModelSolver>& solver, grid::Grid at_snapshot);

}  // namespace tieline::solver
