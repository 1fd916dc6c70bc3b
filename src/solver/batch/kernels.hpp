#pragma once

// The loops over a whole area, each for several outages at once: one outage to a SIMD lane.
//
// Steps are in single precision: they only steer. So is an evaluation, where its rounding is known to be small.

#include <bitset>
#include <span>
#include <vector>

#include "base/spare_threads.hpp"
#include "solver/algebra/lane_array.hpp"
#include "solver/batch/tables.hpp"

namespace tieline::solver {

/// What a linear solve works on.
struct LinearLanes {
  LinearLanes(const Tables& tables, int lanes)
      : width(lanes),
        halfway(tables.node_count + 1, width),
        steps(tables.node_count + 1, width),
        scratch(tables.node_count, width),
        outputs(static_cast<int>(tables.lowest.size()), width),
        turned_outputs(width, static_cast<int>(tables.lowest.size())) {
    outputs.clear_from(static_cast<int>(tables.regulators.size()));
  }

  /// Takes away every side, and the steps of the X-nodes and the slack.
  void clear(const Tables& tables) {
    has_side.assign(tables.bus_count, 0);
    halfway.clear_from(tables.bus_count);
    steps.clear_from(tables.bus_count);
  }
  /// Makes `outputs_of` give a lane's `outputs` in one run.
  void turn_outputs() {
    transpose([this](int plant) { return outputs.row(plant); }, turned_outputs);
  }
  [[nodiscard]] const float* outputs_of(int lane) const { return turned_outputs.row(lane); }

  int width;
  /// By position: the forward solve's result, and at an X-node the side that it leaves there.
  LaneArray<float, 2> halfway;
  /// By position. Where this is 0, that counts as zero and is not read. It is empty if every bus has a side.
  std::vector<std::uint8_t> has_side;
  /// By position, and then of the slack and of its part past zero. The caller sets those and the X-nodes', and the
  /// backward solve finds the rest.
  LaneArray<float, 2> steps;
  /// Their steps are zero, and nobody reads their sides. That spares the solves a good part of the factors.
  bool leaves_out_x_nodes = false;
  LaneArray<float, 2> scratch;
  LaneArray<float, 1> outputs;  ///< By regulator: its output after the step.
  LaneArray<float, 1> turned_outputs;
};

/// Where the buses' voltages stand: at the base solution, or in `changes`, or in those and `rests`.
enum class Origin { base, rounded, exact };

/// Where an area stands under several outages.
struct Voltages {
  Voltages(const Tables& tables, int width)
      : changes(tables.node_count, width),
        rests(tables.node_count, width),
        regulators(static_cast<int>(tables.regulators.size()), width) {}

  /// After an evaluation: a bus's voltage over that in the base solution.
  [[nodiscard]] Complex ratio(int arrival, int lane) const {
    const auto part = [&](int index) {
      return double{changes(arrival, index, lane)} + (origin == Origin::exact ? rests(arrival, index, lane) : 0);
    };
    return {1 + part(0), part(1)};
  }

  /// An X-node's is rounded. It lacks the lane's turn.
  [[nodiscard]] Complex at(const Tables& tables, Node node, int lane) const {
    const int arrival = tables.evaluation.arrival_of[node];
    return tables.arrivals[arrival].voltage * ratio(arrival, lane);
  }

  Origin origin = Origin::base;
  LaneArray<float, 2> changes;      ///< By arrival: those from the base solution, as shares of it.
  LaneArray<float, 2> rests;        ///< What later steps have added, and a float could not hold beside those.
  LaneArray<double, 2> regulators;  ///< Input and output.
};

/// How the outages of a group change one node's equation.
struct Patch {
  /// The node's end of a line.
  struct End {
    Complex by_near;
    Complex by_far;
    int far_arrival = 0;
    PerLane<double> open{};  ///< 1 or 0, as is `dark`.
  };

  int equation = 0;
  std::vector<End> ends;
  PerLane<double> lost_p{};  ///< Of generation.
  PerLane<double> lost_q{};
  PerLane<double> dark{};
};

/// What some mismatches amount to: the largest, on the scale of the usual tolerance, and the most that they all move a
/// tie flow.
template <typename Value>
struct Effects {
  Value largest{};
  Value pending{};
};

/// For each bus, a weighted sum of the squares of its g and each u_j - u_i. See sweep_tables.hpp for those.
struct StateWeights {
  struct Bus {
    float by_growth = 0;
    float gain = 0;  ///< From the sum to a tie flow.
  };

  std::vector<float> by_across;  ///< By entry of the order's `neighbours`.
  std::vector<Bus> buses;        ///< By equation.
};

/// How each lane's equations differ from the base case's, and what an evaluation takes and leaves at the X-nodes.
struct EquationLanes {
  EquationLanes(const Tables& tables, int width)
      : in_base_mode(static_cast<int>(tables.regulators.size()), width),
        x_nodes(tables.tie_count(), width),
        flows(tables.tie_count(), width),
        drawn(static_cast<int>(tables.groups.members.size()), width),
        was_disturbed(tables.bus_count) {}

  /// What is left of one of the network's groups of plants in a lane.
  struct AlteredGroup {
    int index = 0;
    int lane = 0;
    const VoltageGroup* group = nullptr;
  };

  LaneArray<float, 1> in_base_mode;  ///< By regulator: 1, or 0 where the lane's correction answers for it.
  std::vector<Patch> patches;        ///< In order of equation, and then one that is past them all.
  PerLane<double> slacks{};
  LaneArray<double, 2> x_nodes;              ///< Their voltages, which the caller sets.
  LaneArray<double, 2> flows;                ///< Into each half tie, at its X-node.
  LaneArray<double, 1> drawn;                ///< By member of a group: see groups-inl.hpp.
  std::vector<AlteredGroup> altered_groups;  ///< In order of index, and then of lane.
  /// The rounding must be so many times less than usual. It is 0 in a lane whose residuals do not matter.
  PerLane<float> fineness{};
  const StateWeights* state_weights = nullptr;  ///< If `Residuals::remainder` is wanted.
  std::vector<std::uint8_t> was_disturbed;      ///< By equation: some evaluation has found its bus not calm.
};

/// One term of a sparse side.
struct Side {
  int position = 0;
  int part = 0;
  int lane = 0;
  float value = 0;
};

/// What Anderson's method keeps of the step before. Its products of whole steps come from their *sketches*: each row
/// is added, with a sign of its own, to one of a few. Unlike a sample, that misses no bus.
struct History {
  static constexpr int most_rows = 251;

  History(const Tables& tables, int width)
      : proposed(std::min(tables.node_count + 1, most_rows), width),
        taken(proposed.rows(), width),
        next(proposed.rows(), width),
        added(tables.node_count + 1, width) {}

  bool is_empty = true;
  bool has_added = false;
  LaneArray<float, 2> proposed;  ///< A sketch, as are the next two.
  LaneArray<float, 2> taken;
  LaneArray<float, 2> next;
  LaneArray<float, 2> added;  ///< The step taken, less that proposed.
};

/// A weighted sum of the squares of the steps across lines, and of the steps of the magnitudes.
struct StepWeights {
  /// Across it, the magnitudes' steps count relative to the base solution.
  struct Line {
    int from = 0;  ///< Positions.
    int to = 0;
    float from_inverse_vm = 1;
    float to_inverse_vm = 1;
    float weight = 0;
  };

  std::vector<Line> lines;
  std::vector<float> by_magnitude;  ///< By position.
};

/// Weights for the squares of the steps across lines, and of the steps of the magnitudes.
struct StepTerms {
  struct Line {
    int from = 0;  ///< Positions.
    int to = 0;
    float from_inverse_vm = 1;
    float to_inverse_vm = 1;
    Effects<float> weights;
    float limited_squared = 0;  ///< |b|^2, if it has a threshold.
  };

  std::vector<Line> lines;
  std::vector<Effects<float>> by_magnitude;  ///< By position.
};

/// How large each lane's steps are.
struct StepSizes {
  Effects<PerLane<float>> remainder;
  PerLane<float> flow_squared;  ///< The largest of a line with a threshold.
  PerLane<float> angle;         ///< The largest of any node, as is the next.
  PerLane<float> magnitude;
};

/// A value that is not clear of its threshold.
struct Excess {
  int lane = 0;
  center::ViolationKind kind{};
  int index = 0;  ///< Of the line, or the bus's position.
  double squared = 0;
  double threshold_squared = 0;

  [[nodiscard]] bool is_past() const {
    return kind == center::VIOLATION_KIND_LOW_VOLTAGE ? squared < threshold_squared : squared > threshold_squared;
  }
};

/// The sizes of each lane's residuals and broken bounds. They are not finite if any is not.
struct Residuals {
  PerLane<float> largest;
  PerLane<float> at_ties;             ///< The most that they can still move a tie flow.
  Effects<PerLane<float>> remainder;  ///< Of the state itself, by the StateWeights.
};

/// What the last evaluation's voltages are near to, even on a line that the lane has opened.
struct Excesses {
  std::vector<Excess> found;
  std::bitset<most_lanes> far_lanes;  ///< Those that are past batch::calm_growth or batch::calm_across anywhere.
};

struct OutputRange {
  double lowest = 0;
  double highest = 0;
};

/// One lane's outputs at the corners of its curve: the straight line, and `offsets` times the `columns` beside it.
struct CornerOutputs {
  static constexpr int together = 8;

  std::span<const float> changes;  ///< From the base solution to the end, padded as the bounds are.
  std::span<const float* const> columns;
  std::span<const float> shares;   ///< By corner, and then zeros up to a multiple of `together`.
  std::span<const float> offsets;  ///< By column, and then as `shares`.
  std::span<const int> known;      ///< The regulators that are of no interest.
};

struct Kernels {
  /// Moves the voltages by `steps`, in the lanes where `moving` is 1.
  /// Evaluates the true equations there, and leaves the next step's sides in `halfway`.
  Residuals (*evaluate)(const Tables&, const PerLane<float>& moving, Voltages&, EquationLanes&, LinearLanes&);
  /// For the lanes that had a `fineness` when they last moved.
  Excesses (*find_excesses)(const Tables&, const Voltages&, const EquationLanes&);
  /// Each regulator and lane whose output is outside its range.
  std::vector<std::pair<int, int>> (*find_outputs_outside)(const Voltages&, std::span<const OutputRange>);
  /// Puts the X-nodes of `ties` and the slack at their base values plus `boundary`, which has a row for each, less the
  /// `turns`.
  void (*place)(const Tables&, std::span<const int> ties, const double* boundary, const PerLane<double>& turns,
                EquationLanes&);
  /// After an evaluation: the powers that the buses lack, where they are larger than their lane's `least`. A plant that
  /// held its voltage in the base case lacks the reactive power that it makes beyond its predicted `outputs`.
  std::vector<Side> (*find_large_sides)(const Tables&, const Voltages&, const LinearLanes&,
                                        const PerLane<float>& least);
  /// Adds `rests` to `changes`.
  void (*round_voltages)(const Tables&, Voltages&);
  /// `products` = `matrix` times `factors`, in each lane. The matrix is by rows.
  void (*multiply)(std::span<const float> matrix, const LaneArray<float, 1>& factors, LaneArray<float, 1>& products);
  /// Solves forward, in `halfway`.
  void (*forward)(const Tables&, LinearLanes&);
  /// By position: the most that the forward solve makes of a residual of size 1 at that bus, in any of some
  /// rows of the X-nodes' sides.
  std::vector<float> (*tie_gains)(const Tables&, int first_row, int end_row);
  /// Fills the rows of the X-nodes and the slack in `slopes` with half the derivatives of the weighted sum by their
  /// `steps`, which the buses follow.
  void (*weigh)(const Tables&, const StepWeights&, const LinearLanes&, LaneArray<float, 2>& slopes);
  StepSizes (*measure)(const Tables&, const StepTerms&, const LinearLanes&);
  /// Adds the forward solve of `sides` to `halfway`. It visits only their ancestors.
  void (*spread)(const Tables&, std::span<const Side> sides, LinearLanes&);
  /// Solves backward for the `steps` from `first` up to `end`, given those of their ancestors.
  void (*backward)(const Tables&, int first, int end, LinearLanes&);
  /// Fills `outputs` from the trunk's steps, counting from `from` if it is given.
  void (*predict)(const Tables&, const Voltages* from, LinearLanes&);
  /// Of any bus, in each lane.
  PerLane<float> (*largest_steps)(const Tables&, const LinearLanes&);
  /// Each position at which some magnitude's step is below `lowest`, with a bit for each such lane.
  std::vector<std::pair<int, unsigned>> (*find_falls)(const Tables&, const LinearLanes&, float lowest);
  /// How far each lane's `outputs` pass a bound.
  PerLane<float> (*overreach)(const Tables&, const EquationLanes&, const LinearLanes&);
  /// Anderson's method of depth one: replaces `steps` with the best mix of it and the step before, and renews the
  /// history. Gives each lane's *weakness*: how many times larger the step before was than the change that it made to
  /// the step proposed. That is 1 where the factors are exact, and 0 if the step was too small to tell. It is negative
  /// if the step made the next one longer.
  PerLane<float> (*accelerate)(LinearLanes&, History&);
  /// For one lane: sums `weights` times `columns` onto `start`, into `outputs`, and lists those that pass a bound by
  /// more than `margin`.
  void (*superpose)(const Tables&, const float* start, std::span<const float* const> columns,
                    std::span<const float> weights, float margin, float* outputs, std::vector<int>& outside);
  /// The regulators that pass a bound by more than `margin` at some corner.
  std::vector<int> (*find_past_limits)(const Tables&, const CornerOutputs&, float margin);
};

/// For this processor. `width` is `most_lanes` or `fewest_lanes`.
const Kernels& kernels_for(int width);

inline int width_for(std::size_t cases) {
  return cases > fewest_lanes ? most_lanes : fewest_lanes;
}

/// Calls `solve` for as many of `items` at a time as there are lanes, on spare threads if the area is worth them.
template <typename Item>
void for_each_group(const Tables& tables, std::span<Item> items, const auto& solve) {
  for_each_index(
      static_cast<int>((items.size() + most_lanes - 1) / most_lanes),
      [&](int group) {
        const std::span<Item> rest = items.subspan(std::size_t{most_lanes} * group);
        solve(rest.first(std::min<std::size_t>(most_lanes, rest.size())));
      },
      tables.node_count >= batch::fewest_nodes_for_spare_threads);
}

}  // namespace tieline::solver
