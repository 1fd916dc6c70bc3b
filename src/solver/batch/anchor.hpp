#pragma once

// What a held area keeps of an outage that it has evaluated. The owner's next question is nearly the same, and
// later_bound.hpp can then answer it from this *anchor*. Its size follows the area's ties and the limits that are near,
// not its buses.

#include <functional>
#include <span>
#include <vector>

#include "solver/batch/correction.hpp"

namespace tieline::solver {

class LaneArea;
struct LaneCase;

/// What the evaluation that ended a case has measured.
struct Accuracy {
  double mismatch_pu = 0;
  double pending_flow_pu = 0;    ///< Weighted.
  Effects<double> remainder_pu;  ///< Of the second order, had the state been the linear one.
  double weak_move_pu = 0;       ///< The largest of a weak bus.
};

struct Anchor {
  /// On the scale of Tables::Regulator.
  struct Plant {
    int plant = 0;
    double input = 0;
    double output = 0;
  };

  [[nodiscard]] std::size_t bytes() const;
  /// Of a node that one of `excesses` or a device reads.
  [[nodiscard]] Complex voltage_at(Node node) const;

  Accuracy accuracy;
  std::vector<double> boundary;
  std::vector<double> flow_changes_pu;
  double reference_turn_rad = 0;
  std::vector<Correction::Switch> switches;
  std::vector<Plant> plants;  ///< Beside those, and then the others that are near a bound.
  std::vector<Excess> excesses;
  std::vector<std::pair<Node, Complex>> voltages;  ///< In order, and without their common turn.
};

/// The same quantity at other voltages.
Excess measured_again(const Tables& tables, Excess excess, const std::function<Complex(Node)>& voltage);

/// Gives an anchor to each case of a group that has been solved, and whose later questions may be proved.
void set_anchors(const LaneArea& area, std::span<LaneCase* const> cases, const Voltages& voltages,
                 const Excesses& excesses, const std::function<Complex(Node, int lane)>& voltage);

}  // namespace tieline::solver
