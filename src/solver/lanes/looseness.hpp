#pragma once

#include <algorithm>
#include <optional>

namespace tieline::solver {

/// How far an outage's voltages move, across the interconnection, for one pu of tie mismatch.
class Looseness {
 public:
  /// Takes `seen_pu` of an earlier snapshot. A good start can close an outage before any exchange has shown it.
  explicit Looseness(double recalled_pu) : recalled_pu_(recalled_pu) {}

  /// Closing a gap has moved the X-nodes or the reference bus so far.
  void note_exchange(double gap_pu, double moved_pu) { seen_pu_ = std::max(seen_pu_.value_or(0), moved_pu / gap_pu); }
  /// Some area's buses move much further than its X-nodes.
  void note_magnified() { is_magnified_ = true; }

  [[nodiscard]] double seen_pu() const { return seen_pu_.value_or(recalled_pu_); }
  /// `expected_pu` comes from the base equivalents. What was seen counts double, since no gap is all in the worst
  /// direction.
  [[nodiscard]] double impedance_pu(double expected_pu) const {
    return std::max({expected_pu, 2 * recalled_pu_, 2 * seen_pu()}) * (is_magnified_ ? 4 : 1);
  }

 private:
  double recalled_pu_;
  std::optional<double> seen_pu_;
  bool is_magnified_ = false;
};

}  // namespace tieline::solver
