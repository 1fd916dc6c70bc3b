#pragma once

// Steps along an outage's curve by their length, not by their share. A point is corrected across the curve, so Newton's
// method converges as quickly at a nose as anywhere, and a point that was aimed too far ends just past the turn.

#include "solver/continuation/coordinator.hpp"
#include "solver/continuation/linear_step.hpp"

namespace tieline::solver {

/// What a point is wanted for, which says how closely it must lie on the curve.
enum class Role : std::uint8_t {
  planned,  ///< It need not be in balance until the other areas are to check it.
  waypoint,
  exact,       ///< As a waypoint, with the plants at the limits of the curve.
  root,        ///< As a waypoint, but of no use once it has slid back along the curve.
  last_state,  ///< The areas conclude there, as they do at a root.
  side_of_turn
};

/// One step and its corrections, against the other areas' equivalents. Null if they do not converge.
CurvePoint stride(CurvePoint from, Aim aim, const StepBounds& bounds, Role role);

/// Has the other areas follow to a point, and corrects it until it fits its role. One that ends past a turn is a side
/// of that. It does not pass the share `until`. Gives no point if that fails, but any fold that it met.
Task<CheckedPoint> confirm(Coordinator& coordinator, CurvePoint point, int forward_sign, double until, Role role);

}  // namespace tieline::solver
