#pragma once

// What the angles across an area's lines show of a root.

#include <span>

#include "solver/area/packed_network.hpp"

namespace tieline::solver {

/// Across the series impedance, within half a turn.
double angle_across(const Line& line, const State& state);

/// The far end of a tie is taken to lie as far beyond its X-node.
bool has_line_past_right_angle(const Network& network, const PackedNetwork& packed, const State& state);

/// Nodes, and the angles between those that are joined.
class Rings {
 public:
  explicit Rings(int count);

  /// `from` leads `to` by the angle.
  void join(int from, int to, double angle_rad);
  /// The angles round some ring add up to about a whole turn, so that power circulates with no shifter to drive it.
  [[nodiscard]] bool circulates() const { return circulates_; }
  /// The lowest node that is joined to this one, and how far this one leads it.
  std::pair<int, double> origin_of(int node);

 private:
  std::vector<int> parents_;
  std::vector<double> leads_rad_;  ///< Over the parent.
  bool circulates_ = false;
};

/// Of the live lines.
Rings rings_of(const Network& network, const State& state);
/// As `circulates` of those, but in most states one quick pass rules it out.
bool has_circulating_ring(const Network& network, const PackedNetwork& packed, const State& state);

/// By live half: how far its X-node leads the first of its piece along the area's lines, beyond what their two angles
/// say. That comes from shifts, and from angles that are a turn apart. It is empty if all are 0.
std::vector<int> quarter_turns_of(const Network& network, const State& state, Rings& rings);

}  // namespace tieline::solver
