#pragma once

// A turn need not be the end of an outage's curve. Beyond it the voltages go on falling, plants that stood at QMIN take
// up their setpoints, and the curve may come forward again to a root. The *descent* follows it there in long steps,
// after each of which all plants that break a rule switch. Each step is one Newton step of the whole island, and the
// curve is the network's own, so where the borders run changes little but the steps' lengths.
//
// The owner first descends alone. That stands if the X-nodes move so little that nothing which the other areas might do
// could bring the curve to the whole outage, or if they bear out the points at which it could. Else all step together.

#include "solver/continuation/continuation.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

struct Descent {
  Candidate root;
  /// With no root: the curve has gone back past its start, has sunk far while going back, or is a closed loop.
  bool has_collapsed = false;
  /// It has gone back further than two plants that hand over would explain.
  bool has_receded = false;

  [[nodiscard]] bool has_ended() const { return root.point || has_collapsed; }
};

/// From the last state of the curve that begins at `start` and has that `end`. It has a budget of its own.
Task<Descent> descend(Coordinator& coordinator, CheckedPoint start, CheckedPoint last_state, CurveEnd end);

}  // namespace tieline::solver
