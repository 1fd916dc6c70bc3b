#pragma once

// The owner's side of one exchange for a batch.

#include "solver/batch/outage_iteration.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {

/// Marks the attempts that every area must solve closely from now on.
void mark_loose(const Owner& owner, Attempts attempts);

/// Sets what was `answered`, and marks the attempts that have failed or closed. `exchanges` includes this one.
/// Gives the digest of each answer, as it was read.
PerCenter<std::uint64_t> judge_answers(const Owner& owner, const LinearModel& model, const Questions& asked,
                                       int exchanges, Attempts attempts);

}  // namespace tieline::solver
