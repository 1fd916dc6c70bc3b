#pragma once

// A dip of a few thousandths of a pu on an outage's curve is common, and harmless unless some bus stands that near to
// its nose. So each area tells how deep its dips are, and how frail it is if it has such a bus, and the owner weighs
// the one against the other. Both cross only as *grades*: how often the least that counts must be doubled to reach
// them.
//
// A voltage's *magnification* m is how far it follows a rise of all setpoints. Its nose lies about 0.125 / m^2 below
// them. Its *frailty* is m times how far it follows a dip of the X-nodes, from which plants may shield it. A dip of
// 0.125 pu over that takes it to its nose.

#include <cstdint>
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

/// A dip times a frailty. It takes a bus a quarter of the way to its nose.
inline constexpr double harmless_pu = 0.03;
/// With less, only a deep dip matters.
inline constexpr double least_frailty = harmless_pu / most_dip_at_x_node_pu;
/// Every dip matters.
inline constexpr double utmost_frailty = 2 * harmless_pu / least_dip_pu;

inline bool is_harmful(double dip_pu, double frailty) {
  return dip_pu > least_dip_pu && dip_pu * frailty > harmless_pu;
}

/// Rounded up. It is 0 for a value that does not pass the `least`.
std::uint32_t grade_of(double value, double least);
/// For a peer's grade.
double value_of_grade(std::uint32_t grade, double least);

/// A plant shields the buses behind it only as far as its reserve goes. One that a shallow dip would take halfway to
/// QMAX passes the dip on. `slope_pu` is how its output follows the X-nodes.
inline bool yields(double slope_pu, double reserve_pu) {
  return 2 * std::abs(slope_pu) * most_dip_at_x_node_pu > reserve_pu;
}

/// The buses of an area that are near their noses in some state.
struct WeakBuses {
  struct Bus {
    Node node = 0;
    double magnification = 0;
  };

  /// Adds those of a state that has factors.
  void add(const Interior& area);

  std::vector<Bus> buses;
  double magnification = 0;  ///< The largest, as is the next. Both are 0 if there is no such bus.
  double frailty = 0;
};

std::vector<WeakBuses::Bus> weak_buses_of(const Interior& area);

/// What an area's limits do to its ties between two states, and what it must fear from the others'.
struct Dips {
  double depth_pu = 0;
  double recovery_pu = 0;  ///< From a dip that another area's plants may have begun.
  double frailty = 0;
};

struct AreaWeakness {
  const BoundaryPart* part = nullptr;
  double frailty = 0;  ///< 0 if no bus is near its nose.
};

/// For each area of an island: the frailty against which a shallow dip there must be weighed, or 0 if it reaches no bus
/// near its nose. That includes the buses whose weak line is a tie, or lies beyond one, which only the boundary system
/// shows. `solve` is as BoundaryLu::solve.
std::vector<double> frailties_within_reach(std::span<const AreaWeakness> areas, int x_count,
                                           const std::function<void(Matrix&)>& solve);

}  // namespace tieline::solver
