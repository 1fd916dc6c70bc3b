#pragma once

// The owner's plans do not foresee a nose in another area, whose equivalent is linear. But an area that cannot follow a
// move tells how far it got with its X-nodes held. That *fold* lies a little beyond the curve's own turn, and is the
// more exact the shorter the move. So a few moves close in on it, each past any number of limits, and lockstep takes
// only the last steps.

#include "solver/continuation/focus.hpp"

namespace tieline::solver {

struct Fold {
  double share = 0;
  CheckedPoint nearest;     ///< The last state before it, if that is too near to be worth a link.
  bool keeps_first = true;  ///< Of the states that it was approached from.
};

/// Makes `states`, which follow `from`, end shortly before the fold that was met at that share.
Task<Fold> approach_fold(Coordinator& coordinator, Focus& focus, CheckedPoint from, std::vector<CheckedPoint>& states,
                         double share);

struct TurnAtFold {
  CurveEnd turn;                  ///< It has none if none was found.
  bool may_be_off_curve = false;  ///< As in a TurnSearch.
};

/// From the last of those states. It needs none of their links, and so can share their exchanges.
Task<TurnAtFold> seek_turn_at(Coordinator& coordinator, CheckedPoint last_state, Fold fold);

}  // namespace tieline::solver
