#pragma once

// The fallback is a central solver's procedure: Newton's method on the whole case at once, with PV/PQ switching between
// solves. All areas step in lockstep, so where the borders run plays no part. Where plants work against each other,
// that can circle round a legal state without reaching it, so a small network also pivots from drawn limit states.

#include <algorithm>

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

struct Search {
  enum Effort : std::uint8_t {
    brief,  ///< An attempt ends as soon as Newton's method falters.
    usual
  };

  std::vector<CheckedPoint> starts;  ///< The attempts take them in turn.
  double share = 1;
  int attempts = 1;
  Tolerance tolerance;
  /// Of two roots, the one that ranks higher is kept. At 1 or more, the search ends.
  std::function<double(const Candidate&)> rank;
  Effort effort = usual;
  /// For this long, an attempt that has no root starts anew in drawn limit states. Only for a share of 1.
  int drawing_exchanges = 0;
  bool tries_flat_start = false;  ///< The last attempt does, since the base case may itself lie on a lower branch.
  bool raises = false;  ///< Every attempt starts from the highest plausible voltages, at the angles of its start.
  int most_failures = continuation::most_failures;  ///< Solves in a row that fail, or that find nothing new.
  bool takes_whole_steps = false;  ///< As long as any that can be trusted. Shorter ones lead to other roots from afar.
};

/// Of the X-nodes and the driver's own buses. It takes in 1 pu.
std::ranges::minmax_result<double> voltage_range_of(const Position& position);

/// The best root that any attempt finds, not concluded.
Task<Candidate> switch_between_solves(Coordinator& coordinator, const Search& search);

/// Only the attempts that a central solver would make, the last from flat voltages.
Task<Candidate> solve_as_central_solver(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance,
                                        std::function<double(const Candidate&)> rank);

/// Newton's method from flat voltages, with every plant holding its own.
Task<Candidate> solve_from_flat(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);
/// The same, until it first fails. Beyond a plain nose, fewer switches only lead to the same failure again.
Task<Candidate> solve_once_from_flat(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

/// A root on the lower branch may have a twin across its nose, to which Newton's method comes down from above. This
/// tries the angles of that root and of `start`, with a budget of its own.
Task<Candidate> solve_from_above(Coordinator& coordinator, CheckedPoint lower, CheckedPoint start, Tolerance tolerance);

/// Newton's method from above, at the share and in the limit states of that root. Null if it does not converge.
Task<CheckedPoint> come_down_from_above(Coordinator& coordinator, CheckedPoint root, Tolerance tolerance);

/// One brief attempt from there.
Task<Candidate> solve_briefly(Coordinator& coordinator, CheckedPoint from, double share, Tolerance tolerance);

}  // namespace tieline::solver
