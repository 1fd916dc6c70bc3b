#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "solver/area/flow_sketch.hpp"
#include "solver/area/violations.hpp"
#include "solver/batch/anchor.hpp"
#include "solver/batch/correction.hpp"
#include "solver/batch/curvature.hpp"
#include "solver/batch/lane_area.hpp"
#include "solver/batch/weakness.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/controls/devices.hpp"

namespace tieline::solver {

/// One outage as one area solves it.
struct LaneCase {
  /// `dead_ties` are half ties whose X-nodes have no live half left.
  LaneCase(const LaneArea& area, const LinearModel& model, OutageKey outage_key, Change outage,
           std::span<const int> dead_ties);

  [[nodiscard]] bool is_dark(int position) const { return !dark.empty() && std::ranges::binary_search(dark, position); }
  [[nodiscard]] bool darkens_all(const LaneArea& area) const;
  /// For a held area: it has the base case's network, and is not weak.
  [[nodiscard]] bool may_have_anchor() const {
    return !is_declined && change.lines.empty() && change.moves.empty() && dark.empty() && !weakness.is_notable() &&
           trial_voltages.empty() && !switches_near_capacitor;
  }

  [[nodiscard]] bool must_give_up() const { return weakness.is_too_much() || correction.is_exhausted() || regroups; }
  /// For an owner: it has moved a tie flow so far that it may need another exchange.
  [[nodiscard]] bool is_far_reaching() const;
  /// What its moves and stand-ins add to the load of some buses, or take from their generation.
  [[nodiscard]] std::vector<std::pair<Node, Complex>> added_demands(const Network& base, double slack) const;
  /// Its root may not be the end of its curve. It fails, unless a ladder can tell.
  void doubt_the_way();
  /// For an owner that has not kept where its last solve ended.
  void return_to_base();
  /// For an owner: starts where the same case has ended while it was held, or else at the base solution.
  void start_from(const LaneCase& held);
  /// Lists a violation, unless it is on a dark bus or a lost line. A voltage that has moved too far raises a doubt.
  void note(const LaneArea& area, const Excess& excess);
  /// After the last `note`: judges the lines that have stepped, and reads the devices.
  void read_devices(const LaneArea& area, const std::function<Complex(Node)>& voltage);
  /// Gives `state` the `trial_voltages`.
  void write_state(const LaneArea& area, State& state) const;
  /// Adds the private side of a solved case to `detail`, given its packed boundary.
  void record(const LaneArea& area, const BoundaryGrid& grid, std::string packed, center::Detail& detail) const;

  OutageKey key;
  Change change;
  std::vector<int> cut_lines;  ///< Live in the base case, and now open or dark at an end.
  std::vector<int> dark;       ///< Positions, in order.
  Correction correction;
  MoveEffects moved;
  /// As lines that are cut: the admittances that the base case has more than this one. A shunt is a line from a bus to
  /// itself. Only a line that closes needs a correction.
  std::vector<Line> step_differences;
  Curvature step_sides;              ///< What the moves add to the first step.
  std::vector<VoltageGroup> groups;  ///< What is left of those that it changes.
  bool regroups = false;             ///< It takes a running unit out of its group, which only the general path can do.
  int least_passes = 1;              ///< How many evaluations within the tolerance end its solve, unless it is weak.
  int most_iterations = batch::most_iterations;  ///< After the first.
  int holding_areas = 0;                         ///< For an owner: see OwnersChange.
  bool others_hold_voltage = false;              ///< See Owner::others_hold_voltage.
  bool keeps_voltages = false;                   ///< It gets `trial_voltages` in any case.
  bool keeps_group = false;                      ///< And its `last_group`.
  bool is_declined = false;                      ///< It needs the general path, so it is not solved.

  bool only_steers = false;  ///< No result rests on it, so its curve is of no interest.

  bool may_climb = false;  ///< For an owner: see ladder.hpp.
  bool is_rung = false;    ///< It need only come near its root, and keeps its group.
  /// For a rung: what some nodes still get in place of what is lost.
  std::vector<std::pair<Node, Complex>> stand_ins;

  /// Given to a held area. An owner finds it.
  std::vector<double> boundary;
  /// For an owner: its flows' change plus the surroundings' J times the boundary must equal this.
  std::vector<double> surroundings_side;
  /// The group, and the lane in it, where its last solve ended, if that was worth keeping. Its corners have then not
  /// been traced, since only the solve that closes it needs that.
  std::shared_ptr<const Voltages> last_group;
  int last_lane = 0;
  double last_turn_rad = 0;  ///< What was left out of all that lane's angles.
  Curvature curvature;       ///< For an owner.
  Weakness weakness;
  int iterations = 0;  ///< Of its longest solve.

  /// The worst residual at the end, unless the solve failed. The fields below go with it.
  std::optional<double> residual_pu;
  Accuracy accuracy;
  bool needs_ladder = false;  ///< It then has its `last_group`.
  double dip_pu = 0;          ///< Of the shallow detour on which its curve takes the ties: see area/near_nose.hpp.
  bool switches_near_capacitor = false;  ///< Its switches may have taken the area toward a resonance.
  std::shared_ptr<const Anchor> anchor;  ///< At a held area: where its next question may be proved from.
  std::vector<double> flow_changes_pu;
  FlowSketch flow_sketch{};
  /// By arrival, if the area may have another root nearby when it is held at its X-nodes. A read is then tried.
  std::vector<Complex> trial_voltages;
  center::OutageFindings violations;
  double reference_turn_rad = 0;
};

}  // namespace tieline::solver
