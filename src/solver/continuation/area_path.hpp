#pragma once

// An area's side of a solve that another center conducts. The driver's moves take it from point to point, and at
// each it gives its tie flows and their derivatives.

#include <functional>
#include <memory>

#include "solver/continuation/jacobian_update.hpp"
#include "solver/continuation/linearisation.hpp"

namespace tieline::solver {

/// Takes the area through a move that all areas make together, and says how that went in `answer`.
void step_in_lockstep(Interior& area, const peer::Move& move, peer::PathAnswer& answer);

/// What a driver needs to know of an area to judge a point, without its flows.
void describe_state(const Interior& area, peer::PathAnswer& answer);

/// The true equations hold at the area's share, and so do the limit rules.
bool is_solved(const peer::PathAnswer& answer);

struct PathPoint {
  Interior area;
  /// What the driver holds of the area's Jacobian. Null before the first move, unless that is the equivalent's.
  std::shared_ptr<const KnownJacobian> jacobian;
  peer::PathAnswer answer;  ///< Without the whole Jacobian, or what concludes a solve.
  UpdateHistory history;
  std::vector<double> asked_boundary;  ///< Of the move that led here.
  WeakBusesOnce weak;

  /// A base case converges further than an outage, and so sends whole Jacobians in place of updates.
  [[nodiscard]] PathPoint after(const peer::Move& move, bool is_base_case) const;
};

}  // namespace tieline::solver
