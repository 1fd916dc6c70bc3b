#pragma once

// Whether the curve joins two legal states with no turn between them. They are *linked* if, at both ends:
//
// 1. The determinant has the same sign.
// 2. The way is all but straight. With r the second-order part of the change of the powers from one end to the other,
//    a Newton step toward that end misses it by J^-1 r. That is at most half their distance, and 0.01 pu.
// 3. The limits of the plants that switch, or that may touch a limit on the way, allow one state only: see
//    area/plant_response.hpp. The first condition then holds in the other end's limit states too.
//
// Most outages hardly bend the other areas' equations. Then only the driver's own area needs many links, and one over
// the whole *span* does for each of the others. At the waypoints between, their equivalents at the span's start stand
// for them, and their true equations at its end show what that has missed.

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// Of a state that links join: the most that Newton's method would still move a voltage, and the share that would move
/// one as far. The second decides where the curve is all but flat.
inline constexpr double largest_state_error_pu = 2e-3;
inline constexpr double largest_state_share_error = 0.01;

/// The share for which an error of voltage stands, on a curve of that speed. One may move no voltage at all.
double share_moving(double distance_pu, double speed);

/// Whether a point that is so far off still stands for a state of its share.
bool is_small_error(double error_pu, const Linearisation& point);

/// It takes one exchange, and a second if the other areas' part of r moves the boundary. False if the budget ends.
Task<bool> are_linked(Coordinator& coordinator, CheckedPoint from, CheckedPoint to);

struct Waypoints {
  std::vector<CurvePoint>
      points;  ///< With the equivalents of the span's start. The last is where those expect its end.
  /// Seeks another about halfway between two. It is not trusted.
  std::function<CurvePoint(const CurvePoint&, const CurvePoint&)> between;
};

/// The same for a span, in one exchange.
Task<bool> are_linked_through(Coordinator& coordinator, CheckedPoint from, Waypoints waypoints, CheckedPoint to);

/// Whether the Newton step that would remove the ties' mismatches moves no bus of another area too far. One near a nose
/// of its own magnifies a step that its X-nodes hardly show. It takes an exchange unless the state is as exact as a
/// result.
Task<bool> is_near_curve_elsewhere(Coordinator& coordinator, CheckedPoint state);

/// An area's side of that. Both ends are evaluated, and have factors.
peer::LinkAnswer answer_link(const Interior& from, const Interior& to, const peer::LinkQuestion& question);

/// The miss at `to` over what a link allows, as far as the driver's own area shows it. That takes no exchange.
double own_bend_between(const Linearisation& from, const Linearisation& to);

}  // namespace tieline::solver
