#pragma once

#include <span>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// The X-nodes and the slack of a group of lanes. A held area's are given. An owner's have equations of their own: its
/// flows must cancel those of its surroundings.
class Border {
 public:
  /// Puts the X-nodes and slacks where the cases say, and starts the step that takes the interior there.
  Border(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid, std::span<LaneCase* const> cases,
         EquationLanes& equations, LinearLanes& linear);

  /// After an evaluation, and its forward solve unless that is known to leave little. Starts the next step, and gives
  /// each lane's worst residual at the X-nodes, on the scale of the interior's tolerance.
  PerLane<double> balance();
  /// Bends an owner's step where it takes the slack across zero.
  void follow_kink();
  /// Takes an owner's step, to the nearest point of the grid. Stops the lanes that it throws too far.
  void move(PerLane<float>& moving);
  /// Gives the cases their tie flows.
  void conclude() const;

  /// What was left out of all a lane's angles.
  [[nodiscard]] double turn_rad(int lane) const { return turns_[lane]; }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(cases_.size()); }
  [[nodiscard]] Matrix flow_changes() const;
  [[nodiscard]] double past_zero_of(double slack) const { return past_zero(slack, area_.base->state.slack); }
  void find_dead_rows();
  void start_held();
  void start_joined();
  [[nodiscard]] PerLane<double> pending_flows() const;
  void add_slack_error(PerLane<double>& worst);
  void place();
  void add_sides(const Matrix& flows, PerLane<double>& worst);

  const LaneArea& area_;
  const LinearModel& model_;
  const BoundaryGrid& grid_;
  const Surroundings* surroundings_;
  std::span<LaneCase* const> cases_;
  EquationLanes& equations_;
  LinearLanes& linear_;
  int rows_;  ///< Without the slack's. The matrices have a column for each lane.
  Matrix boundary_;
  Matrix wanted_;                          ///< For an owner: the surroundings' sides.
  std::vector<std::pair<int, int>> dead_;  ///< Each a row and a lane in which its X-node is dark.
  PerLane<double> turns_{};
};

}  // namespace tieline::solver
