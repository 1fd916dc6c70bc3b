#pragma once

// The owner's side of one exchange for a batch.

#include "solver/lanes/attempt.hpp"
#include "solver/lanes/owner.hpp"

namespace tieline::solver {

/// Marks the attempts that every area must solve closely from now on.
void mark_loose(const Owner& owner, Attempts attempts);

/// Asks every other area for its flows at each attempt's z, which is a column of `boundaries`.
PerCenter<peer::Question> questions_for(const Owner& owner, Attempts attempts, const Matrix& boundaries);

/// Sets what was `answered`, and marks the attempts that have failed or closed. `exchanges` includes this one.
void judge_answers(const Owner& owner, const LinearModel& model, const PerCenter<peer::Answer>& answers, int exchanges,
                   Attempts attempts, const Matrix& boundaries);

}  // namespace tieline::solver
