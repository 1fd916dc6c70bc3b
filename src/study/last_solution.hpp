#pragma once

// What an advisory study takes from the latest solution.

#include <functional>
#include <memory>

#include "proto/results.pb.h"
#include "solver/islands/island_map.hpp"
#include "study/context.hpp"
#include "study/inputs.hpp"

namespace tieline::study {

struct LastSolution {
  peer::Assessment assessment;
  peer::Published record;
  std::shared_ptr<const Inputs> inputs;  ///< This center's, if they could be read.
  /// Of this center, by each of its islanding outages.
  std::map<solver::OutageKey, solver::IslandMap::LastSplit> splits;

  [[nodiscard]] bool has_same_ties_as(const peer::BaseResult& base) const;
  /// `splits`, allowing for the change of this center's load since.
  [[nodiscard]] std::map<solver::OutageKey, solver::IslandMap::LastSplit> splits_for(const Inputs& now) const;
  /// Whether the present centers stand as they did. Of the others' readings, only their digests and the ties tell.
  [[nodiscard]] bool is_unchanged_in(const Inputs& own, const peer::StudyInputs& all,
                                     const peer::Assessment& estimate) const;
};

/// It is empty if there is none, or if it is gone for good. `lost` is called if it is only out of reach.
void load_last_solution(const Context& context, const Scope& scope,
                        const std::function<void(std::shared_ptr<const LastSolution>)>& done, const Task& lost);

/// A stand-in lacks most of its center's limits. So an outage that had no solution in `last` becomes undetermined, if
/// the `estimate` has one. So does any other new verdict while nothing has changed, since the stand-in may be its
/// only cause.
void withhold_estimates(const peer::Assessment& last, bool is_unchanged, peer::Assessment& estimate,
                        center::AreaResults& results);

}  // namespace tieline::study
