#pragma once

// Closes in on a turn of the curve from both sides. Along the curve's length s, d(share)/ds falls through zero at a
// nose, and all but linearly. So the secant method finds it in a step or two, however many limits lie on the way.
// Where a limit makes the turn, that slope jumps, and the bracket is cut in equal parts instead.

#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

class TurnSearch {
 public:
  /// `earlier` may be null.
  TurnSearch(CurvePoint earlier, CheckedPoint from)
      : sign_(from->sign), from_(from), end_{std::move(from)}, earlier_(std::move(earlier)) {}

  [[nodiscard]] const CurveEnd& end() const { return end_; }
  /// Takes points on the curve, in their order along it, up to the first that is past the turn. Some may be null.
  void take_all(const std::vector<CheckedPoint>& points);

  /// Against the other areas' equivalents. Like the next, it says whether it has found a turn between two points that
  /// lie close together. A switchback, and a turn where the headroom ends, are left to lockstep.
  bool close_in_alone();
  Task<bool> close_in(Coordinator& coordinator);
  /// Of the turn that `close_in` found: a limit may lead the curve away before it, or rounding feign it. Only lockstep
  /// can tell.
  [[nodiscard]] bool may_be_off_curve() const { return may_be_off_curve_; }

 private:
  [[nodiscard]] double width() const;
  [[nodiscard]] bool is_found() const;
  /// The points to try next, in their order along the curve. None if the search is over.
  std::vector<CurvePoint> trials();
  /// False if the point is of no use.
  bool take(CheckedPoint point);

  int sign_;
  CheckedPoint from_;
  CurveEnd end_;
  CurvePoint earlier_;  ///< Before `end_.last`.
  CurvePoint tried_from_;
  int rounds_ = 0;
  bool may_be_off_curve_ = false;
  bool has_corner_ = false;  ///< The secant has missed.
  double last_gap_ = std::numeric_limits<double>::infinity();
};

/// Large areas keep old rows of their factors, and send their Jacobians' changes only in part. Where the determinant is
/// nearly 0, either can turn its sign. So this renews both for the owner, and for the areas whose ties give way, and
/// closes in again if a sign has changed. It gives nothing if the turn was feigned. It also looks whether the curve may
/// come forward again. It takes an exchange only if there are such areas.
Task<std::optional<CurveEnd>> review_turn(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn);

/// With no voltage held the curve bends sharply, and may only pass close by a piece on which a plant holds one. And a
/// smooth nose lies twice as far as the tangent at `from` says.
bool may_lie_on_another_piece(const CheckedPoint& from, const CurveEnd& end);

}  // namespace tieline::solver
