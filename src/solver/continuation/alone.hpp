#pragma once

// The owner decides alone, and the other areas confirm. Against equivalents that are taken for exact, every search runs
// as usual, with no exchange.
//
// A state must be checked by all areas before a chain takes it. A turn need not be if it is *quiet*: it is steep, the
// owner's X-nodes hardly move between the last state and the turn, and the other areas say that this move takes no
// plant far past a limit. They are then all but linear over it, and their weight in the nose goes with the square of
// that move.

#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

/// The same voltages, with other surroundings.
CurvePoint with_condition(const CurvePoint& point, std::shared_ptr<const BoundaryCondition> condition);
/// The same point, from which no search asks another area.
CheckedPoint alone(const CheckedPoint& point);
bool is_alone(const CheckedPoint& point);

/// As far as the owner can tell, for a turn that lies just after `last_state`.
bool is_quiet(const Linearisation& last_state, const CurveEnd& turn);

/// The quiet turn that is `expected` just after `last_state`, or an end with no turn. That takes one exchange.
/// It is of a vicinity if the expected one is, and that serves.
Task<CurveEnd> find_quiet_turn(Coordinator& coordinator, CheckedPoint last_state, CurveEnd expected);

/// Has all areas follow to both sides of a quiet turn. It has no turn if they do not bear it out.
Task<CurveEnd> checked_by_all(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn);

/// Of a turn that all areas have confirmed, though a limit might lead the curve away before it: the owner gets to the
/// same turn from one of its limits to the next, and no plant of another area eases. That takes one exchange at most.
Task<bool> leads_to_turn_alone(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn);

}  // namespace tieline::solver
