#pragma once

// The one test of a root: of a base case, a minor island or an outage, in a network of any size. It is on the upper
// branch if the matrices of area/blend.hpp all have determinants of one sign. Each is the product of the areas' own and
// the boundary system's, so the borders play no part. Where no mode is reversed at all, no sign can change, and among
// many ties that is shown first, since it needs only the two ends.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// An area's side of the test.
void test_branch(const Interior& area, bool is_base_case, peer::PathAnswer& answer);
/// `known` is the whole Jacobian that the driver holds of it.
void test_branch_briefly(const Interior& area, const peer::Jacobian& known, bool is_base_case,
                         peer::PathAnswer& answer);

/// At any share. That takes one or two exchanges beyond the budget, in which every area sends Jacobians. The start of
/// an outage is mostly shown to be upper without those: see start_branch.hpp.
Task<bool> is_upper(Coordinator& coordinator, CheckedPoint point);

/// Gives a root its `standing`, and leaves any other candidate as it is. An outage's root that `is_known_upper`, as the
/// end of a chain from an upper start, takes no exchange.
Task<Candidate> with_standing(Coordinator& coordinator, Candidate candidate, bool is_known_upper = false);

}  // namespace tieline::solver
