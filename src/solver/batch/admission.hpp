#pragma once

#include <span>
#include <utility>
#include <vector>

#include "solver/batch/owner.hpp"

namespace tieline::solver {

struct Admission {
  std::vector<std::pair<int, OwnersChange>> admitted;  ///< In the order of the batch.
  std::vector<int> refused;
};

/// Which of a batch's outages the lanes can take. It asks nothing unless one of them needs a survey.
Task<Admission> admit_to_lanes(Channel& channel, const Owner& owner, const GeneralPath& general,
                               std::span<const int> outages);

}  // namespace tieline::solver
