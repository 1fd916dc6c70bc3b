#pragma once

// The tolerances are powers. Behind a high impedance, as on a low-voltage feeder, such a power moves a voltage far.

#include "solver/area/network.hpp"

namespace tieline::solver {

class InteriorImpedance {
 public:
  /// That of the furthest line, with the best path from its nearer end to an X-node, or else to the first running unit.
  /// The loss of one line leaves no bus behind more than three times that.
  explicit InteriorImpedance(const Network& network);

  /// At most `tolerance_pu`, and so little power that it moves no bus by half the tolerance of a voltage.
  [[nodiscard]] double narrowed(double tolerance_pu) const;
  /// The interior's usual tolerance is too wide.
  [[nodiscard]] bool is_high() const { return narrowed(interior_tolerance_pu) < interior_tolerance_pu; }
  /// The part of the interior's tolerance, at most all, that moves this bus no further than that.
  [[nodiscard]] double tolerated_share(Node bus) const;
  /// Whether a bus that hangs on this live line alone would be behind such an impedance.
  [[nodiscard]] bool is_high_through(const Line& line) const;
  /// Of the best path from this node.
  [[nodiscard]] double at(Node node) const { return by_node_pu_[node]; }
  /// For a part of the area, whose nodes are these.
  [[nodiscard]] InteriorImpedance at_nodes(std::span<const Node> nodes) const;

 private:
  InteriorImpedance() = default;

  std::vector<double> by_node_pu_;
  double largest_pu_ = 0;
};

}  // namespace tieline::solver
