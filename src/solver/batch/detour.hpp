#pragma once

// The lanes see only where an outage ends. But its curve bends wherever a plant switches, so a voltage can dip on the
// way and come back, and a nose may lie in that dip. So the switches are traced in the linear model, from the base
// solution to the state found, and the corners that lie furthest below the straight line are judged too.

#include <span>

#include "solver/batch/outage_iteration.hpp"

namespace tieline::solver {

/// Fails the solved cases whose corners take a bus toward its nose, or take a tie so far out of its way that other
/// areas may feel a dip. The general path decides those. Each has ended in its `last_lane` of `group`, or if that is
/// null, of its `last_group`.
void fail_where_the_curve_dips(const LaneArea& area, const LinearModel& model, std::span<LaneCase* const> cases,
                               const Voltages* group);

/// It is 0 if no bus is near its nose. Every dip counts if a shallow one could take the island's last plants to QMAX.
double frailty_in_base(const Tables& tables, bool others_hold_voltage);
/// For a case that has left the area weak.
double frailty_after(const Tables& tables, const LaneCase& solved);

/// At the owner, for the attempts that have closed: the same for dips so shallow that only a weak bus need fear them.
void fail_where_a_dip_reaches_a_nose(const Owner& owner, const PerCenter<peer::Answer>& answers, Attempts attempts);

}  // namespace tieline::solver
