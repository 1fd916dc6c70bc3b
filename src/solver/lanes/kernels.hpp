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
  void fill_part(int part, Value value) {
    for (std::size_t first = part * width_; first < size_; first += Parts * width_) {
      std::fill_n(data() + first, width_, value);
    }
  }

  /// Copies each lane from some lane of another array.
  void gather(const PerLane<std::pair<const LaneArray*, int>>& sources) {
    PerLane<const Value*> from{};
    PerLane<int> strides{};
    for (int lane = 0; lane < width_; ++lane) {
      from[lane] = sources[lane].first->data() + sources[lane].second;
      strides[lane] = sources[lane].first->width_;
    }
    for (std::size_t row = 0; row < size_ / width_; ++row) {
      for (int lane = 0; lane < width_; ++lane) {
        values_[row * width_ + lane] = from[lane][row * strides[lane]];
      }
    }
  }

 private:
  int width_;
  std::size_t size_;
  hwy::AlignedFreeUniquePtr<Value[]> values_;
};

/// What a linear solve works on.
struct LinearLanes {
  LinearLanes(const Tables& tables, int lanes)
      : width(lanes),
        halfway(tables.node_count, width),
        steps(tables.node_count, width),
        outputs(static_cast<int>(tables.regulators.size()), width),
        stacked_steps(tables.level_count, width),
        stacked_sides(tables.level_count, width) {
    stacked_sides.fill(0);
  }

  int width;
  /// A step in the form from which the backward solve unfolds it: the forward solve's result, and the X-nodes' steps.
  LaneArray<float, 2> halfway;
  PerLane<float> slack_steps{};
  LaneArray<float, 2> steps;    ///< Only where `probe` has been.
  LaneArray<float, 1> outputs;  ///< By regulator: its output after the step.
  LaneArray<float, 2> stacked_steps;
  /// Between kernels the buses' levels are zero, and the X-nodes' hold what the forward solve has left for them.
  LaneArray<float, 2> stacked_sides;
};

/// Where an area stands under several outages.
struct Voltages {
  Voltages(const Tables& tables, int width)
      : buses(tables.bus_count, width), regulators(static_cast<int>(tables.regulators.size()), width) {}

  LaneArray<double, 2> buses;       ///< Real and imaginary parts.
  LaneArray<double, 2> regulators;  ///< Input and output.
};

/// How each lane's equations differ from the base case's, and what a sweep leaves at the X-nodes.
struct EquationLanes {
  EquationLanes(const Tables& tables, int width, int patch_count)
      : in_base_mode(static_cast<int>(tables.regulators.size()), width),
        patch_of(tables.bus_count, -1),
        patches(patch_count, width),
        stacked_voltages(tables.level_count, width),
        stacked_currents(tables.level_count, width) {}

  struct Breaker {
    int link = 0;
    PerLane<double> closed{};
  };

  LaneArray<double, 1> in_base_mode;  ///< By regulator: 1, or 0 where the lane's correction answers for it.
  std::vector<int> patch_of;          ///< By bus, or -1 where no lane's outage touches it.
  LaneArray<double, 3> patches;       ///< P and Q to add to the bus's equations, then a factor: 0 if it is dark.
  std::vector<Breaker> breakers;      ///< From the last link to the first, and then one with no link.
  PerLane<double> slacks{};
  LaneArray<double, 2> stacked_voltages;  ///< The caller sets the X-nodes'.
  LaneArray<double, 2> stacked_currents;
};

/// One term of a sparse side.
struct Side {
  int position = 0;
  int part = 0;
  int lane = 0;
  float value = 0;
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
  /// A whole iteration in one walk of the tree. On the way down it unfolds the step, moves the voltages of the lanes
  /// where `moving` is 1, from their base values if `from_base`, and adds up the lines' currents. On the way back up it
  /// forms the true residuals and solves forward for the next step.
  ///
  /// Gives each lane's worst residual or broken bound, which is not finite if any is not. Lists in `found` every flow
  /// and voltage that is past its threshold.
  PerLane<double> (*sweep)(const Tables&, const PerLane<float>& moving, bool from_base, Voltages&, EquationLanes&,
                           LinearLanes&, std::vector<Excess>& found);
  /// Adds the forward solve of `sides`, which are in order of position, to `halfway`. It visits only their ancestors.
  void (*spread)(const Tables&, std::span<const Side> sides, LinearLanes&);
  /// Unfolds the step at `positions`, which descend and include their own ancestors and all that the outputs depend on.
  /// Fills `outputs`, counting from `from` if it is given.
  void (*probe)(const Tables&, std::span<const int> positions, const Voltages* from, LinearLanes&);
  /// How far each lane's `outputs` pass a bound.
  PerLane<double> (*overreach)(const Tables&, const EquationLanes&, const LinearLanes&);
  /// Anderson's method of depth one: replaces `halfway` with the best mix of it and the step before, in the lanes
  /// where `moving` is 1, and renews the history. Gives the mixing factors.
  PerLane<float> (*accelerate)(const Tables&, LinearLanes&, History&, const PerLane<float>& moving, bool first);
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
