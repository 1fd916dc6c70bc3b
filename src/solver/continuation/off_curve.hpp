#pragma once

// Where limits work against each other, an ordinary root may lie on no curve from the base case. So if an outage's
// curve gives none, one is sought elsewhere, by those of one list of searches that the curve's end makes due.

#include "solver/continuation/chain.hpp"
#include "solver/continuation/continuation.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

inline bool is_solution(const Candidate& root) {
  return root.is_sound() && root.reason == peer::REASON_NONE;
}

struct FoundOffCurve {
  Candidate best;
  /// The reason that the curve gives may not hold in other limit states, and those were too many to try.
  bool leaves_doubt = false;
  /// Set if the curve's turn is only two plants handing over: the state just past it, from which it goes on to `best`.
  CheckedPoint past_handover;
};

Task<FoundOffCurve> search_off_curve(Coordinator& coordinator, const Chain& chain, CurveEnd end, bool starts_upper);

}  // namespace tieline::solver
