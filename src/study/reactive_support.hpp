#pragma once

// An equivalent tells no reactive limit, so a stand-in's plants have none. They give more as the voltage at a tie
// falls. The latest solution has shown only that the absent center holds out in the same outage down to the voltages
// that its ties had then: another outage may have taken one tie lower, but not all of them at once. A state that leans
// on more may be a collapse. Only a tie's present owner has those states, so each neighbour of an absent center judges
// its own ties.
//
// Those states also test the stand-in, which is right only near the base case: an outage must move the ties' voltages
// about as it did then, and its settling must move their flows as it did then.

#include "solver/results/results.hpp"
#include "study/last_solution.hpp"

namespace tieline::study {

/// What is solved only with reactive power that the absent centers have not been seen to give over this center's
/// ties.
peer::StudyDoubts on_doubtful_support(const Inputs& own, const peer::Equivalent& own_equivalent,
                                      const solver::PerCenter<peer::Equivalent>& absent,
                                      const peer::Assessment& estimate, const solver::AreaRecord& record,
                                      const LastSolution& last);

}  // namespace tieline::study
