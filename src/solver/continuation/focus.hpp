#pragma once

// Most of a large area hardly feels an outage. So its owner plans, links and searches in the vicinity of the trouble
// (area/vicinity.hpp), and treats its far buses as it does another area: they are linear between the states that are
// checked, and those are states of the whole area. Unlike another area's, none of their plants may switch.

#include "solver/area/vicinity.hpp"
#include "solver/continuation/plan.hpp"

namespace tieline::solver {

/// Null if the point is of the whole area.
const Vicinity* vicinity_of(const Linearisation& point);
/// With no vicinity, it is the same point.
CurvePoint near_part_of(const CurvePoint& whole, const Vicinity* vicinity);
/// So it is if it is whole already.
CurvePoint whole_of(const CurvePoint& point);

/// Whether the far buses hardly move from one state of the whole area to a later one, and their plants stay clear of
/// their limits, by the step between the two and by both tangents.
bool is_linear_outside(const Vicinity& vicinity, const Linearisation& from, const Linearisation& to);
/// The same for the step to a point, from the state `whole` of which its vicinity's equations were taken.
bool is_linear_outside(const Linearisation& whole, const Linearisation& point);

/// The vicinity of one outage's curve, which grows with it.
class Focus {
 public:
  /// Only the start of an outage in a large area gets one.
  explicit Focus(CurvePoint start);

  /// As `plan_curve`, from a state of the whole area. Its points are of a vicinity if there is one.
  Plan plan(const CurvePoint& from, double until, double widest_share);
  /// The near part of that state, if the present vicinity serves there.
  [[nodiscard]] CurvePoint near(const CurvePoint& whole) const;

 private:
  void widen(std::span<const Node> nodes);

  CurvePoint start_;  ///< Null if no vicinity is worth its cost.
  std::vector<Node> reached_;
  std::shared_ptr<const Vicinity> vicinity_;
};

}  // namespace tieline::solver
