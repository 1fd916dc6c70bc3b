#pragma once

// An equivalent tells where its freest unit's headroom ends, rounded down to a power of two. Only twice that proves a
// shortfall, so a stand-in has twice that. But that unit may be small and the rest nearly full, so an estimate stands
// only on headroom that the absent centers showed in the latest solution, or that this center has to spare.
// A third center's equivalent proves no more than an absent one's.

#include <set>

#include "solver/results/results.hpp"
#include "study/last_solution.hpp"

namespace tieline::study {

/// A unit shares the slack only if it generates, so it cannot go quite to a slack of 1.
inline constexpr double farthest_slack = 0.99;

/// The share of a stand-in's units that go on past `told`: as few as can give that much again.
double share_going_on(double told);

struct Doubts {
  bool base_case = false;
  std::set<std::uint64_t> stages;  ///< Of outages, by key.
};

/// What is solved only by headroom which the absent centers may lack.
Doubts on_doubtful_headroom(const Inputs& own, const peer::StudyInputs& all, const peer::BaseResult& base,
                            const solver::PerCenter<peer::Equivalent>& others, const peer::Assessment& estimate,
                            const solver::AreaRecord& record, const LastSolution& last);

}  // namespace tieline::study
