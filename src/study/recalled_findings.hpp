#pragma once

// Where an estimate cannot tell what an outage does, it lists what that did in the latest solution.

#include <span>

#include "study/last_solution.hpp"

namespace tieline::study {

/// An undetermined stage, and its like in the latest solution, by their keys.
struct Recall {
  std::uint64_t now = 0;
  std::uint64_t before = 0;
  bool takes_losses = false;
};

/// The estimate's own findings go first. A violation is recalled if the model is the same, its island has the same
/// elements, and its value would still pass the limit.
void recall_findings(std::span<const Recall> recalls, const LastSolution& last, const Inputs& now,
                     const peer::BaseResult& base, center::AreaResults& results);

/// Each takes the place of any with its key and island.
void add_findings(std::span<const center::OutageFindings> more, center::AreaResults& results);

}  // namespace tieline::study
