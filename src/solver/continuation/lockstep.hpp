#pragma once

// Follows the curve of the whole island as a central solver would, from one reactive limit to the next. All areas take
// each step together, so where the borders run plays no part, and no step passes a limit. That takes two exchanges for
// each limit. So among thousands of plants, a step stops only at those that make a difference to it.

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// Where a search has left the curve: at a root, before a turn, or where it has stalled.
struct CurveEnd {
  CheckedPoint last;         ///< The last point that leads forward. Like the next, it need only be near the curve.
  CheckedPoint beyond;       ///< Just past the turn.
  bool is_at_limit = false;  ///< A plant or a unit reaches a limit just there.
  bool has_no_voltage_left = false;  ///< The curve ends with no turn, as a bus with no load does at no voltage at all.
  bool is_plain_elsewhere =
      false;                      ///< Another area's voltages fall steeply toward the turn, and go on falling past it.
  bool may_come_forward = false;  ///< It seems to, where a plant switches just past the turn.
  CheckedPoint approach;          ///< If lockstep has found the turn: a point of its way that is surely before it.

  [[nodiscard]] bool has_turn() const { return beyond || has_no_voltage_left; }
  [[nodiscard]] const CheckedPoint& furthest() const { return is_at_limit ? beyond : last; }
  /// Of a turn with a point beyond it: the share for which the distance of its two sides from the curve stands.
  [[nodiscard]] double error() const;
  [[nodiscard]] double share() const { return std::max(0.0, furthest()->nearest_parameter()); }
};

struct Stretch {
  std::vector<CheckedPoint> passed;  ///< In their order along the curve.
  CurveEnd end;
  bool has_arrived = false;
  bool is_crowded = false;  ///< It was given up, since the other areas have too many plants.
};

/// By party: whether its ties move so fast with the tangent that it counts in a nose there.
std::vector<bool> parties_giving_way(const Parties& parties, const CheckedPoint& point);

/// The most that a step may move a voltage, from a state in which that is the highest.
double longest_lockstep_step(double highest_vm_pu);

/// A step of `reach` and at most `share` onward, which is backward in the share wherever the determinant lacks
/// `forward_sign`. From too far off the curve, it only leads back there.
CurveStep step_onward(const Linearisation& from, int forward_sign, double reach, double share);

/// Takes the step, or as much of it as all areas allow, and leaves that length in it.
Task<CheckedPoint> step_to_first_limit(Coordinator& coordinator, CurvePoint from, CurveStep& step);

/// Forward from `start` to the share `until` or the first turn. Its first steps are that `scale` of the longest.
/// No area tells how many plants it has. So one that `may_leave` counts the steps that the others cut short.
Task<Stretch> follow_in_lockstep(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, double until = 1,
                                 double scale = 1, bool may_leave = false);

/// On from a turn, backward in the share, until the curve comes forward to `share` again. Unless it may `roam`, the
/// voltages must stay near, and the share must not fall far.
Task<Stretch> follow_round_turn(Coordinator& coordinator, CurveEnd turn, Tolerance tolerance, double share,
                                bool roams = false);

}  // namespace tieline::solver
