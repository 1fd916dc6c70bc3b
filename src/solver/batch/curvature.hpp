#pragma once

// What the linear step of an outage misses in its owner's area.
//
// That is the second order of the flows that it moves, mostly their losses, and nearly all of it stands at a few dozen
// buses. A solve notes its large residuals. The next solve from the base solution, in this snapshot or a later one,
// adds their sums to its first step, and so starts as near as it would be after two.

#include <span>
#include <vector>

#include "base/lasting.hpp"
#include "solver/algebra/lane_array.hpp"

namespace tieline::solver {

struct LaneCase;
struct LinearLanes;
struct Residuals;
struct Side;
struct Tables;
struct Voltages;

class Curvature {
 public:
  [[nodiscard]] bool empty() const { return terms_.empty(); }
  /// The largest term, in pu.
  [[nodiscard]] float size_pu() const { return size_pu_; }

  /// For an outage that now interrupts this much power. The terms grow with its square.
  void scale_to(double power_pu);
  /// Takes what Kernels::find_large_sides gives.
  void add(const Side& side);
  /// Sums the terms of each equation, and keeps the largest.
  void compact();
  /// Adds them to the first step of a lane. Where a plant holds its voltage, the reactive power is its output.
  void apply(const Tables& tables, int lane, std::vector<Side>& sides, Voltages& start) const;

 private:
  struct Term {
    int row = 0;
    float side = 0;
  };

  LastingVector<Term> terms_;
  float size_pu_ = 0;
  double power_pu_ = 0;
};

/// Before an evaluation that `note_curvature` will read: what the step should do to the plants' outputs.
void predict_outputs(const Tables& tables, std::span<LaneCase* const> cases, const Voltages& from, LinearLanes& linear);
/// Adds the large residuals of an evaluation to the curvature of each case that is `moving`.
void note_curvature(const Tables& tables, std::span<LaneCase* const> cases, const PerLane<float>& moving,
                    const Residuals& residuals, const Voltages& voltages, const LinearLanes& linear);

}  // namespace tieline::solver
