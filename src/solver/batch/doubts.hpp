#pragma once

// A root that the lanes have found need not be the end of its outage's curve. These are the signs that it may not be.

#include <optional>
#include <span>
#include <vector>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// About the cases of one group, after its last evaluation.
class Doubts {
 public:
  Doubts(const LaneArea& area, const LinearModel& model, const Voltages& voltages, const EquationLanes& equations)
      : area_(area), tables_(area.tables), model_(model), voltages_(voltages), equations_(equations) {}

  /// Fails a solved case that the general path must decide, or asks for its ladder. For `has_moved_far`, see
  /// Excesses::far_lanes.
  void judge(LaneCase& each, bool has_moved_far);
  /// Whether the area may have another root nearby when it is held at its X-nodes, as a read holds it.
  [[nodiscard]] bool needs_trial_read(LaneCase& each, bool has_moved_far) const;

 private:
  [[nodiscard]] bool is_owner() const { return model_.surroundings() != nullptr; }
  [[nodiscard]] bool may_lose_control_on_the_way(const LaneCase& each) const;
  [[nodiscard]] bool may_have_left_curve(LaneCase& each) const;
  [[nodiscard]] bool switches_near_contrary_lines(LaneCase& each) const;
  [[nodiscard]] bool twists_a_resistive_line(const LaneCase& each);
  [[nodiscard]] bool loosens_voltages(const LaneCase& each) const;
  [[nodiscard]] bool starts_on_lower_branch(const LaneCase& each) const;
  [[nodiscard]] bool leaves_start_of_read(const LaneCase& each, bool has_moved_far) const;

  const LaneArea& area_;
  const Tables& tables_;
  const LinearModel& model_;
  const Voltages& voltages_;
  const EquationLanes& equations_;
  std::optional<std::vector<int>> strained_lines_;
};

}  // namespace tieline::solver
