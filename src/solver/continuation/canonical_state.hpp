#pragma once

// Where the limit rules allow several base states, the one that is published must follow from the network alone. The
// quick searches switch plants at states that only one area has solved, so the borders steer them. Here a plant moves
// only at a solved power flow of the whole island, and by its own voltage and output. So every cut meets the same
// sequence of power flows, from any start that Newton's method leads to the first of them:
//
// 1. The plants take the limit states that the model gives. All that then break a rule switch, as in a central solver.
// 2. If a dozen such rounds reach no legal state, they relax from the outputs that the model gives: see
//    controls/droop.hpp.
// 3. If that ends with no voltage held, between two ordinary states, the trials of plants give the higher.
// 4. With no sound root yet, they pivot from drawn limit states, and last come the trials from the first power flow.
//    Both end early among so many plants that the draws get nowhere.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// The deepest of any area. The driver sees only the X-nodes, and the lower of two roots may show at none of them.
float sag_of(const CheckedPoint& root);

/// No plants are opposed, and too many hold a voltage for the level to pass from them to others.
bool is_only_state(const CheckedPoint& root, bool are_opposed);

/// A sound root is that state if it has the model's limit states, or if the limits allow no other. They can where
/// plants are opposed, and where so few hold a voltage that the level can pass from them to others.
bool is_surely_canonical(const CheckedPoint& root, bool are_opposed);

struct Canonical {
  Candidate root;                  ///< Not concluded.
  bool was_start_too_far = false;  ///< It has met no power flow. Otherwise no other start would change the result.
};

/// Where that sequence ends. It has a budget of its own.
Task<Canonical> canonical_state(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance);

}  // namespace tieline::solver
