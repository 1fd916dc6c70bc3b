#pragma once

#include "grid/model/schema.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// The same network as a named model.
grid::Draft named(const grid::Grid& plain);

/// Most plants go behind step-up transformers, and regulate their old bus together. Some of those have a longer path,
/// or a second one to another bus. Some other buses get a compensator, and most loads depend on their voltage. New
/// buses are in the area of the bus that they regulate.
grid::Draft with_random_controls(const grid::Grid& plain, std::uint64_t seed);

/// For a case whose stored voltages are a solution, which stays near. Units behind a step-up transformer regulate its
/// other side, and there are such compensators and loads.
grid::Draft with_usual_controls(const grid::Grid& plain, std::uint64_t seed);

/// A random network with such controls, in that many `areas`. A `tame` one has no series capacitor and no link of no
/// impedance, so that its limits allow one state.
RandomStudy controlled_study(int seed, int areas, bool tame);

}  // namespace tieline::solver::testing
