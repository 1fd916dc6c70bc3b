#pragma once

// The one rule by which a root is accepted: of a base case, a minor island or an outage, in a network of any size.
//
// On the upper branch of the curve every voltage rises if all setpoints rise together, and on the lower one some
// voltage falls. Where no plant holds a voltage the setpoints move nothing, so reactive power is injected instead,
// which must raise the voltages too.

#include <vector>

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// Into an area's live halves, if all its setpoints rose by 1 and its boundary stood still.
std::vector<double> flows_by_set_points(const Interior& area);

/// Says in `answer` if one of its buses falls then, while its boundary moves by `rises`, and what its angles show.
/// The last of those is the setpoints' rise, which is 0 if reactive power is injected instead.
void test_branch(const Interior& area, std::span<const double> rises, bool is_base_case, peer::PathAnswer& answer);

/// How `step` moves a node that `rises` so far with the setpoints, and whose angle has opened so far since the start.
Pair lift_of(const peer::NewtonStep& step, double rise, double vm, double opened_rad);

/// The area's buses take that step.
void lift(Interior& area, const peer::NewtonStep& step);

/// Whether a bus of the conductor's own area falls if reactive power is fed to all of them. That takes no exchange, so
/// the other areas' setpoints stay, and it is only a sign of the lower branch.
bool falls_with_support(const Position& position);

/// Gives a root its `standing`, and leaves any other verdict as it is. That takes one exchange beyond the budget.
/// A root with signs of the lower branch is then followed to less load, unless it `trusts_pockets` and is in one.
Task<Verdict> with_standing(Coordinator& coordinator, Verdict verdict, bool trusts_pockets = false);

/// The steps from a lower root with a `lift` to where its twin is sought, the nearer first.
std::vector<peer::NewtonStep> lifts_of(const Verdict& lower, bool is_outage);

/// Newton's method often fails from so high, which shows nothing. But it may find a twin that the others fall short of.
peer::NewtonStep highest_lift_of(const Verdict& lower);

/// Its buses fall too gently for a nose to be near, and no plant among them could leave a limit.
bool may_be_twinless(const Verdict& lower);

/// A root on the lower branch has a twin on the upper one, across the nose. This starts Newton's method near there, and
/// then far above, with a budget of its own. If that only leads to the same root or out of reach, it gives
/// that root as `twinless`. It gives nothing if it finds neither, or for any other verdict.
Task<Verdict> upper_twin_of(Coordinator& coordinator, Verdict lower, Tolerance tolerance);

}  // namespace tieline::solver
