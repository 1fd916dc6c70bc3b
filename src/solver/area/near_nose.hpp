#pragma once

// A dip of a few thousandths of a pu on an outage's curve is common, and harmless unless some bus stands that near to
// its nose. So each area says whether its voltages dip, and whether it has such a bus, and neither says by how much.
//
// A voltage's *magnification* m is how far it follows a rise of all setpoints. Its nose lies about 0.125 / m^2 below
// them.

#include <functional>
#include <span>
#include <vector>

#include "solver/algebra/boundary_system.hpp"
#include "solver/area/interior.hpp"

namespace tieline::solver {

/// No voltage of a result is more exact.
inline constexpr double least_dip_pu = 1e-4;
/// A neighbour's plant may hide a dip from the equivalent, by making up for it past its limit. So a reactive flow
/// counts as the dip that it would cause across this.
inline constexpr double hidden_impedance_pu = 0.08;

/// With the X-nodes counted among the setpoints. `area` has factors.
double largest_magnification(const Interior& area);
bool has_bus_near_nose(const Interior& area);

struct AreaWeakness {
  const BoundaryPart* part = nullptr;
  bool has_bus_near_nose = false;
};

/// For each area of an island: whether a shallow dip there may reach a bus near its nose. That includes the buses whose
/// weak line is a tie, or lies beyond one, which only the boundary system shows. `solve` is as BoundaryLu::solve.
std::vector<bool> reaches_a_nose(std::span<const AreaWeakness> areas, int x_count,
                                 const std::function<void(Matrix&)>& solve);

}  // namespace tieline::solver
