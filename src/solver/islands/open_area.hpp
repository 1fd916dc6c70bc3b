#pragma once

#include <memory>

#include "solver/area_solver.hpp"

namespace tieline::solver {

/// Hands each question about the base case to the island that it names, and solves the islands with no tie by itself.
/// `registered` is the model as its owner gave it, which has the names of its boundaries.
std::shared_ptr<const AreaCase> open_area(const std::shared_ptr<const ModelSolver>& solver, grid::Grid at_snapshot,
                                          const grid::Grid& registered);

}  // namespace tieline::solver
