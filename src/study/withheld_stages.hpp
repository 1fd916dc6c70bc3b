#pragma once

// Stages of outages that a study has solved, and yet leaves undetermined. Doubt marks an estimate's findings by that
// verdict, and never removes them.

#include <set>
#include <span>

#include "study/last_solution.hpp"
#include "study/recalled_findings.hpp"

namespace tieline::study {

/// By key. See peer::StudyDoubts.
struct StageDoubts {
  std::set<std::uint64_t> doubtful;
  std::set<std::uint64_t> astray;
  std::set<std::uint64_t> astray_once_settled;
};

/// For stages that were solved with false equations, whose findings must go. Gives the number of their outages.
std::uint32_t erase_stages(const std::set<std::uint64_t>& stages, peer::Assessment& assessment,
                           center::AreaResults& results);

/// An undetermined settled stage for each of the solved `outages` that has none, since a stand-in moves no device.
peer::Manifest missing_settled_stages(const std::set<std::uint64_t>& outages,
                                      std::span<const peer::Manifest* const> manifests);

/// A stand-in lacks most of its center's limits. So an outage that had no solution in `last` becomes undetermined, if
/// the `estimate` has one. So does any other new verdict while nothing has changed, since the stand-in may be its
/// only cause. The doubtful stages keep their verdict only if `last` has solved the very same: if the absent center
/// gives less than was assumed, things are no better than their findings. Of those that are astray or have no state,
/// things may be as bad as `last` has shown, and these are given back.
std::vector<Recall> withhold_estimates(const LastSolution& last, Likeness likeness, const StageDoubts& doubts,
                                       peer::Assessment& estimate, center::AreaResults& results);

}  // namespace tieline::study
