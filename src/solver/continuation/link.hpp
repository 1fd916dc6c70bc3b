#pragma once

// Whether the curve joins two legal states with no turn between them. They are *linked* if, at both ends:
//
// 1. The determinant has the same sign.
// 2. The way is all but straight. With r the second-order part of the change of the powers from one end to the other,
//    a Newton step toward that end misses it by J^-1 r. That is at most half their distance, and 0.01 pu.
// 3. The limits of the plants that switch, or that may touch a limit on the way, allow one state only: see
//    area/plant_response.hpp. The first condition then holds in the other end's limit states too.

#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// It takes one exchange, and a second if the other areas' part of r moves the boundary. False if the budget ends.
Task<bool> are_linked(Coordinator& coordinator, CheckedPoint from, CheckedPoint to);

/// Whether the Newton step that would remove the ties' mismatches moves no bus of another area further than that. One
/// near a nose of its own magnifies a step that its X-nodes hardly show. It takes an exchange unless the state is as
/// exact as a result.
Task<bool> is_near_curve_elsewhere(Coordinator& coordinator, CheckedPoint state, double allowed_pu);

/// An area's side of that. Both ends are evaluated, and have factors.
peer::LinkAnswer answer_link(const Interior& from, const Interior& to, const peer::LinkQuestion& question);

/// The miss at `to` over what a link allows, as far as the driver's own area shows it. That takes no exchange.
double own_bend_between(const Linearisation& from, const Linearisation& to);

}  // namespace tieline::solver
