#pragma once

// What an advisory study takes from the latest solution.

#include <functional>
#include <memory>

#include "proto/results.pb.h"
#include "study/context.hpp"

namespace tieline::study {

struct LastSolution {
  peer::Assessment assessment;
  /// Of this center, by each of its islanding outages.
  std::map<solver::OutageKey, std::size_t> dark_buses;

  [[nodiscard]] bool has_same_ties_as(const peer::BaseResult& base) const;
};

/// It is empty if there is none, or if it is gone for good. `lost` is called if it is only out of reach.
void load_last_solution(const Context& context, const Scope& scope,
                        const std::function<void(std::shared_ptr<const LastSolution>)>& done, const Task& lost);

/// A stand-in lacks most of its center's limits. So an outage that had no solution in `last` becomes undetermined, if
/// the `estimate` has one. So does any other new verdict while no tie's flow has changed, since the stand-in may be its
/// only cause.
void withhold_estimates(const peer::Assessment& last, peer::Assessment& estimate, center::AreaResults& results);

}  // namespace tieline::study
