#pragma once

// When does an area's linear response to its X-nodes and slack solve its true equations? docs/internals/linear-bound.md
// derives what follows.
//
// Let each bus stand at V0 exp(a + j t), where a and t are that response. Across a line, d = a_to - a_from + j (t_from
// - t_to). With b a line's mutual term, S a bus's injection and u its units' weights in the slack s, a bus is left with
//
//   |mismatch| <= higher_orders * ((2 |S| + u) a^2 + u s^2 + sum over its lines of |b| |d|^2 / 2)
//
// The *remainder form* is one weighted sum of all |d|^2, all a^2 and s^2. While it is at most 1, so is each of its
// terms. The weights are such that every mismatch is then within its tolerance, as is what they all do to a tie flow,
// and no limit can have been reached but those that are listed as *close*.

#include <span>
#include <vector>

#include "solver/batch/kernels.hpp"

namespace tieline::solver {

struct RemainderForm {
  /// Between which a linear function of the steps must stay.
  struct Bounds {
    double lowest = 0;
    double highest = 0;
    double rounding = 0;  ///< Its error, for each unit of the largest input.
  };

  /// `gains` are those of Kernels::tie_gains.
  RemainderForm(const Tables& tables, std::span<const float> gains);

  StepWeights weights;
  double slack_weight = 0;
  Bounds slack;  ///< Of its change. Between them, hardly any unit reaches or leaves PMAX or PMIN.
  Rows<Tables::Sensitivity> close;
  std::vector<Bounds> bounds;  ///< Beside the rows of `close`.
};

}  // namespace tieline::solver
