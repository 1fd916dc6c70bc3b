#pragma once

// The ways to take a walk to a solution. Each starts from a position that has been asked about.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

struct Goal {
  /// Of the tie mismatches. Without one, it is enough to be one Newton step from a solution.
  std::optional<double> tolerance_pu;
  bool limits = true;
  int patience = 4;  ///< Steps of one Newton solve that may stall or be shortened.
  int repeats = 3;   ///< Times that switching may lead back to earlier modes.
  /// Of the step that would come next. Near a fold a small mismatch stands for a large error of voltage.
  std::optional<double> step_size;
};

/// The walk is at a solution within the goal's tolerances.
bool has_reached(Walk& walk, const Goal& goal);

/// Every area solves its own interior, limits included, at each exchange. It takes the fewest exchanges, but an area
/// that is held at its X-nodes can fail where the whole network would not.
Task<bool> solve_by_areas(Walk& walk, double tolerance_pu);

/// Newton solves of the whole network with the modes fixed, and switching between them.
Task<bool> solve_in_lockstep(Walk& walk, Goal goal);

/// Newton's method with the modes fixed, to the end.
Task<bool> converge(Walk& walk, double tolerance_pu, int patience);

struct Rise {
  double first = 0;
  double least = 0;
  double least_share = 0;   ///< Of the way that is left.
  bool has_failed = false;  ///< Twice the first is known to be too much.
};

/// From a solution, raises the ramp as far toward 1 as there are solutions, and stays at the last. Small rises keep to
/// the high-voltage root.
Task<bool> climb(Walk& walk, Goal goal, Rise rises);

/// At the top of a ramp that has risen: a voltage has sunk or soared, or an angle has opened wide. If the ramp goes no
/// further, this is the nose of the curve.
bool has_given_way(const Position& top);

/// The true equations hold everywhere, but for what `Verdict::overdrawn` says.
bool is_solved(const Verdict& verdict, double tolerance_pu);

}  // namespace tieline::solver
