#pragma once

// The loops over a whole area, each for several outages at once: one outage to a SIMD lane.
//
// An exact evaluation is in double precision. Steps and drafts are in single precision: they only steer.

#include <span>
#include <vector>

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

  /// Makes `outputs_of` give a lane's `outputs` in one run.
  void turn_outputs() { transpose(outputs, turned_outputs); }
  [[nodiscard]] const float* outputs_of(int lane) const { return turned_outputs.row(lane); }

  int width;
  /// By position: the forward solve's result, and at an X-node the side that it leaves there.
  LaneArray<float, 2> halfway;
  /// By position, and then of the slack and of its part past zero. The caller sets those and the X-nodes', and the
  /// backward solve finds the rest.
  LaneArray<float, 2> steps;
  /// Their steps are zero, and nobody reads their sides. That spares the solves a good part of the factors.
  bool leaves_out_x_nodes = false;
  LaneArray<float, 2> scratch;
  LaneArray<float, 1> outputs;  ///< By regulator: its output after the step.
  LaneArray<float, 1> turned_outputs;
};

/// Where an area stands under several outages.
struct Voltages {
  Voltages(const Tables& tables, int width)
      : drafts(tables.bus_count, width),
        rests(tables.bus_count, width),
        regulators(static_cast<int>(tables.regulators.size()), width) {}

  /// After an exact evaluation: a bus's voltage over that in the base solution.
  [[nodiscard]] Complex ratio(int arrival, int lane) const {
    const auto part = [&](int index) { return double{drafts(arrival, index, lane)} + rests(arrival, index, lane); };
    return {1 + part(0), part(1)};
  }

  LaneArray<float, 2> drafts;       ///< By arrival: the changes from the base solution, as shares of it.
  LaneArray<float, 2> rests;        ///< What an exact evaluation adds to those.
  LaneArray<double, 2> regulators;  ///< Input and output.
};

/// Where the buses' voltages stand: at the base solution, or in `drafts`, or in those and `rests`.
enum class Origin { base, draft, exact };

/// How the outages of a group change one node's equation.
struct Patch {
  /// The node's end of a line.
  struct End {
    Complex by_near;
    Complex by_far;
    Complex turn;  ///< Tables::turned of a unit admittance.
    std::complex<float> base_power;
    int far_seat = 0;
    PerLane<double> open{};  ///< 1 or 0, as is `dark`.
  };

  int equation = 0;
  std::vector<End> ends;
  PerLane<double> lost_p{};  ///< Of generation.
  PerLane<double> lost_q{};
  PerLane<double> dark{};
};

/// How each lane's equations differ from the base case's, and what an evaluation takes and leaves at the X-nodes.
struct EquationLanes {
  EquationLanes(const Tables& tables, int width)
      : in_base_mode(static_cast<int>(tables.regulators.size()), width),
        seats(tables.evaluation.seat_count, width),
        draft_seats(tables.evaluation.seat_count, width),
        flows(tables.tie_count(), width),
        drawn(static_cast<int>(tables.groups.members.size()), width) {}

  /// What is left of one of the network's groups of plants in a lane.
  struct AlteredGroup {
    int index = 0;
    int lane = 0;
    const VoltageGroup* group = nullptr;
  };

  LaneArray<float, 1> in_base_mode;  ///< By regulator: 1, or 0 where the lane's correction answers for it.
  std::vector<Patch> patches;        ///< In order of equation, and then one that is past them all.
  std::span<const float> tie_gains;  ///< See Kernels::tie_gains.
  PerLane<double> slacks{};
  LaneArray<double, 2> seats;  ///< Voltages. The caller sets the X-nodes'.
  LaneArray<float, 2> draft_seats;
  LaneArray<double, 2> flows;                ///< Into each half tie, at its X-node.
  LaneArray<double, 1> drawn;                ///< By member of a group: see groups-inl.hpp.
  std::vector<AlteredGroup> altered_groups;  ///< In order of index, and then of lane.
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

/// A value past its threshold.
struct Excess {
  int lane = 0;
  center::ViolationKind kind{};
  int index = 0;  ///< Of the line, or the bus's position.
  double squared = 0;
};

/// The sizes of each lane's residuals and broken bounds. They are not finite if any is not.
struct Residuals {
  PerLane<float> largest;
  PerLane<float> at_ties;  ///< The most that they can still move a tie flow.
};

struct Kernels {
  /// Moves the voltages by `steps`, in the lanes where `moving` is 1.
  /// Evaluates the true equations there, and leaves the next step's sides in `halfway`.
  /// Lists in `found` every flow and voltage that is past its threshold, even on a line that the lane has opened.
  using Evaluate = Residuals (*)(const Tables&, const PerLane<float>& moving, Origin from, Voltages&, EquationLanes&,
                                 LinearLanes&, std::vector<Excess>& found);
  Evaluate evaluate;
  /// The same in single precision, at half the cost. It lists nothing, and cannot start from exact voltages.
  Evaluate draft;
  /// Puts the X-nodes of `ties` and the slack at their base values plus `boundary`, which has a row for each.
  void (*place)(const Tables&, std::span<const int> ties, const double* boundary, EquationLanes&);
  /// After an evaluation: the powers that the buses lack, where they are larger than their lane's `least`. A plant that
  /// held its voltage in the base case lacks the reactive power that it makes beyond its predicted `outputs`.
  std::vector<Side> (*find_large_sides)(const Tables&, const Voltages&, const LinearLanes&,
                                        const PerLane<float>& least);
  /// Adds `rests` to `drafts`.
  void (*round_to_draft)(const Tables&, Voltages&);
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
  /// Adds the forward solve of `sides` to `halfway`. It visits only their ancestors.
  void (*spread)(const Tables&, std::span<const Side> sides, LinearLanes&);
  /// Solves backward for the `steps` from `first` up to `end`, given those of their ancestors.
  void (*backward)(const Tables&, int first, int end, LinearLanes&);
  /// Fills `outputs` from the trunk's steps, counting from `from` if it is given.
  void (*predict)(const Tables&, const Voltages* from, LinearLanes&);
  /// Of any bus, in each lane.
  PerLane<float> (*largest_steps)(const Tables&, const LinearLanes&);
  /// How far each lane's `outputs` pass a bound.
  PerLane<float> (*overreach)(const Tables&, const EquationLanes&, const LinearLanes&);
  /// Anderson's method of depth one: replaces `steps` with the best mix of it and the step before, and renews the
  /// history. Gives each lane's *weakness*: how many times larger the step before was than the change that it made to
  /// the step proposed. That is 1 where the factors are exact, and 0 if the step was too small to tell. It is negative
  /// if the step made the next one longer. A lane whose step before was no longer than `least_mixed` is not mixed.
  PerLane<float> (*accelerate)(const Tables&, LinearLanes&, History&, bool first, float least_mixed);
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
