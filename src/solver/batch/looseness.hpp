#pragma once

#include <algorithm>

#include "solver/batch/constants.hpp"

namespace tieline::solver {

/// How far an outage's voltages move, across the interconnection, for one pu of weighted tie mismatch.
class Looseness {
 public:
  /// Closing a gap has moved the X-nodes, or some bus through the slack, so far.
  void note_exchange(double gap_pu, double moved_pu) { seen_pu_ = std::max(seen_pu_, moved_pu / gap_pu); }
  /// Some area's buses move much further than its X-nodes.
  void note_magnified() { is_magnified_ = true; }

  /// `expected_pu` comes from the base equivalents. What was seen counts double, since no gap is all in the worst
  /// direction.
  [[nodiscard]] double impedance_pu(double expected_pu) const {
    return std::max(expected_pu, 2 * seen_pu_) * (is_magnified_ ? batch::weak_magnification : 1);
  }

 private:
  double seen_pu_ = 0;
  bool is_magnified_ = false;
};

}  // namespace tieline::solver
