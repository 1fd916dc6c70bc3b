#pragma once

// The loops over a whole area, each for several outages at once: one outage to a SIMD lane.
//
// Voltages and residuals are in double precision. Steps are in single precision: they only steer.

#include <hwy/aligned_allocator.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "solver/lanes/tables.hpp"

namespace tieline::solver {

inline constexpr int most_lanes = 16;
/// The last few outages of a batch run in a narrow group, which costs less.
inline constexpr int fewest_lanes = 4;

template <typename Value>
using PerLane = std::array<Value, most_lanes>;

/// For each row, `Parts` values in each lane. It starts undefined.
template <typename Value, int Parts>
class LaneArray {
 public:
  LaneArray(int rows, int width)
      : width_(width),
        size_(static_cast<std::size_t>(rows) * Parts * width),
        values_(hwy::AllocateAligned<Value>(size_ + 1)) {}

  Value* data() { return values_.get(); }
  [[nodiscard]] const Value* data() const { return values_.get(); }
  Value& operator()(int row, int part, int lane) { return values_[(row * Parts + part) * width_ + lane]; }
  Value operator()(int row, int part, int lane) const { return values_[(row * Parts + part) * width_ + lane]; }
  void fill(Value value) { std::fill_n(data(), size_, value); }

 private:
  int width_;
  std::size_t size_;
  hwy::AlignedFreeUniquePtr<Value[]> values_;
};

/// What a linear solve works on.
struct LinearLanes {
  LinearLanes(const Tables& tables, int lanes)
      : width(lanes),
        sides(tables.node_count, width),
        steps(tables.node_count, width),
        outputs(static_cast<int>(tables.regulators.size()), width) {}

  int width;
  LaneArray<float, 2> sides;  ///< Minus the residuals.
  LaneArray<float, 2> steps;
  LaneArray<float, 1> outputs;  ///< By regulator: its output after the step.
  PerLane<float> slack_steps{};
};

/// The state of an area under several outages.
struct StateLanes {
  StateLanes(const Tables& tables, int width, int patch_count)
      : voltages(tables.node_count, width),
        regulators(static_cast<int>(tables.regulators.size()), width),
        in_base_mode(static_cast<int>(tables.regulators.size()), width),
        flows(tables.node_count - tables.bus_count, width),
        patch_of(tables.node_count, -1),
        patches(patch_count, width) {}

  LaneArray<double, 2> voltages;      ///< Real and imaginary parts.
  LaneArray<double, 2> regulators;    ///< Input and output.
  LaneArray<double, 1> in_base_mode;  ///< By regulator: 1, or 0 where the lane's overlay answers for it.
  LaneArray<double, 2> flows;         ///< By half tie: P and Q into it at the X-node.
  std::vector<int> patch_of;          ///< By node, or -1 where no lane's outage touches it.
  LaneArray<double, 3> patches;       ///< P and Q to add to the node's equations, then a factor: 0 if it is dark.
  PerLane<double> slacks{};
};

/// The step before, and the part of it that was taken.
struct History {
  LaneArray<float, 2> proposed;
  LaneArray<float, 2> taken;
};

/// A value past its threshold.
struct Excess {
  int lane = 0;
  center::ViolationKind kind{};
  int index = 0;  ///< Of the line, or the bus's position.
  double squared = 0;
};

struct Kernels {
  /// Evaluates the AC equations. Fills `sides` for the buses, `regulators` and `flows`. Gives each lane's worst
  /// residual or broken bound, which is not finite if any is not.
  PerLane<double> (*evaluate)(const Tables&, StateLanes&, LinearLanes&);
  /// From `sides` to `steps`, as BorderedLu::forward.
  void (*forward)(const Tables&, LinearLanes&);
  /// In `steps`, as BorderedLu::backward, less what `slack_steps` explains.
  void (*backward)(const Tables&, LinearLanes&);
  /// Fills `outputs`, counting from `state`, or from zero without one. Gives how far each lane passes a bound.
  PerLane<float> (*predict)(const Tables&, const StateLanes* state, LinearLanes&);
  /// Anderson's method of depth one: replaces `steps` with the best mix of it and the step before, in the lanes where
  /// `mixing` is 1, and renews the history. Gives the mixing factors.
  PerLane<float> (*accelerate)(const Tables&, LinearLanes&, History&, const PerLane<float>& mixing, bool first);
  /// Moves the buses' voltages, or their base values, by `steps` times `scales`.
  void (*advance)(const Tables&, const LinearLanes&, const PerLane<double>& scales, bool from_base, StateLanes&);
  /// Lists every flow and voltage past its threshold. Gives each lane's lowest squared ratio of voltage to base.
  PerLane<double> (*scan)(const Tables&, const StateLanes&, std::vector<Excess>&);
  /// For one lane: sums `weights` times `columns` onto `start`, into `outputs`, and lists those that pass a bound by
  /// more than `margin`.
  void (*superpose)(const Tables&, const float* start, std::span<const float* const> columns,
                    std::span<const float> weights, float margin, float* outputs, std::vector<int>& outside);
};

/// For this processor. `width` is `most_lanes` or `fewest_lanes`.
const Kernels& kernels_for(int width);

inline int width_for(std::size_t cases) {
  return cases > fewest_lanes ? most_lanes : fewest_lanes;
}

}  // namespace tieline::solver
