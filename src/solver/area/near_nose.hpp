#pragma once

// A dip of a few thousandths of a pu on an outage's curve is common, and harmless unless some bus stands that near to
// its nose. So each area says whether its voltages dip, and whether it has such a bus, and neither says by how much.
//
// A voltage's *magnification* m is how far it follows a rise of all setpoints. Its nose lies about 0.125 / m^2 below
// them. Its *frailty* is m times how far it follows a dip of the X-nodes, from which plants may shield it. A dip of
// 0.125 pu over that takes it to its nose.

#include <functional>
#include <span>
#include <vector>

#include "solver/algebra/boundary_system.hpp"
#include "solver/area/interior.hpp"

namespace tieline::solver {

/// No voltage of a result is more exact.
inline constexpr double least_dip_pu = 1e-4;
/// A deeper dip always counts.
inline constexpr double most_dip_at_x_node_pu = 0.004;
/// A neighbour's plant may hide a dip from the equivalent, by making up for it past its limit. So a reactive flow
/// counts as the dip that it would cause across this.
inline constexpr double hidden_impedance_pu = 0.08;

/// With the X-nodes counted among the setpoints. `area` has factors.
double largest_magnification(const Interior& area);

/// Such a dip takes a bus of that frailty over a quarter of the way to its nose.
inline bool is_harmful(double dip_pu, double frailty) {
  constexpr double harmless_pu = 0.03;
  return dip_pu * frailty > harmless_pu;
}

/// A plant shields the buses behind it only as far as its reserve goes. One that a shallow dip would take halfway to
/// QMAX passes the dip on. `slope_pu` is how its output follows the X-nodes.
inline bool yields(double slope_pu, double reserve_pu) {
  return 2 * std::abs(slope_pu) * most_dip_at_x_node_pu > reserve_pu;
}

/// Whether some weak bus must fear a shallow dip of the X-nodes, or one of `own_dip_pu` inside the area.
bool has_bus_near_nose(const Interior& area, double own_dip_pu);

struct AreaWeakness {
  const BoundaryPart* part = nullptr;
  bool has_bus_near_nose = false;
};

/// For each area of an island: whether a shallow dip there may reach a bus near its nose. That includes the buses whose
/// weak line is a tie, or lies beyond one, which only the boundary system shows. `solve` is as BoundaryLu::solve.
std::vector<bool> reaches_a_nose(std::span<const AreaWeakness> areas, int x_count,
                                 const std::function<void(Matrix&)>& solve);

}  // namespace tieline::solver
