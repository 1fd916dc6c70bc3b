#pragma once

// The base factors give each unit one slope in the slack. That is wrong once the unit has reached or left PMAX or PMIN.

#include <vector>

#include "solver/area/base_solution.hpp"

namespace tieline::solver {

struct SlackBend {
  double distance = 0;  ///< From the base solution's slack.
  double weight = 0;
  Node bus = 0;
};

/// Upward or downward by `sign`, the nearest first.
std::vector<SlackBend> slack_bends(const BaseSolution& base, double sign);

}  // namespace tieline::solver
