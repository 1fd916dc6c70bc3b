#pragma once

// A later question about an outage differs little from the first. The area then takes one linear step from its anchor,
// with the plants in the modes that they have there, and proves that the result meets all that an evaluation would
// check. If Q bounds the second-order terms of the anchor, and D those of the step, a mismatch changes by about
// 2 sqrt(Q D) + D at most. docs/internals/linear-bound.md derives that.

#include <span>
#include <vector>

#include "solver/batch/kernels.hpp"

namespace tieline::solver {

class LaneArea;
struct LaneCase;

class LaterBound {
 public:
  /// The area has a live tie.
  explicit LaterBound(const LaneArea& area);

  /// What an evaluation must measure for an anchor. Null if the area proves nothing so.
  [[nodiscard]] const StateWeights* state_weights() const { return is_usable_ ? &state_weights_ : nullptr; }
  /// By regulator: an anchor need not keep an output that is within its range.
  [[nodiscard]] std::span<const OutputRange> clear_outputs() const { return clear_outputs_; }
  /// Completes what an evaluation has measured, by the terms of the groups' outputs.
  void add_pushes(const Voltages& voltages, int lane, Effects<double>& remainder_pu) const;
  /// Each of `cases` is fresh, and has a boundary and an anchor. Those that are proved get their results, and the
  /// others lose their anchors. A pending flow counts `tie_weight` times.
  void prove(std::span<LaneCase* const> cases, double tie_weight) const;

 private:
  class Proof;

  struct Plant {
    float inverse_reach = 0;  ///< A step may change a clear output by its inverse.
    float rounding = 0;       ///< Of that change, for each unit of the largest step.
    bool has_slope = false;
  };

  /// The error of the units' slopes, once the slack has gone so far.
  struct Bent {
    double distance = 0;
    Effects<double> slopes;
  };

  void add_groups();
  void add_lines();
  void add_buses();
  [[nodiscard]] std::vector<Bent> bent_toward(double sign) const;
  /// For a change of the slack from the base solution's.
  [[nodiscard]] Effects<double> bent_at(double change) const;
  void add_plants();
  void prove_group(std::span<LaneCase* const> cases, double tie_weight) const;
  /// Gives the X-nodes' common turns, which it leaves out.
  PerLane<double> take_step(std::span<LaneCase* const> cases, LinearLanes& linear) const;

  const LaneArea& area_;
  bool is_usable_;
  std::vector<double> strictness_;            ///< By bus: how many times its mismatch counts.
  std::vector<Effects<double>> group_terms_;  ///< By bus: what the groups add to the factors of its a^2.
  std::vector<Effects<double>> by_push_;      ///< By group: the factors of its square.
  StateWeights state_weights_;
  StepTerms step_terms_;
  Effects<double> by_slack_;  ///< The factors of its square.
  std::vector<Bent> bent_down_;
  std::vector<Bent> bent_up_;
  std::vector<Plant> plants_;
  std::vector<OutputRange> clear_outputs_;
  double largest_inverse_vm_ = 1;
  double largest_limited_pu_ = 0;  ///< The largest |b| of a line with a threshold.
  double largest_tie_pu_ = 0;      ///< And of a half tie.
};

}  // namespace tieline::solver
