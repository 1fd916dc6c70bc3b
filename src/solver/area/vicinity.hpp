#pragma once

// The part of a large area that an outage strikes, as an area of its own, with the *far* buses to first order.
//
// The *near* nodes include their ancestors in the tree of the factors, and so all X-nodes. The far ones are then whole
// subtrees, which the factors at hand have eliminated already. What they leave in the near rows fits the pattern there:
//
//   F_near = (the near lines, loads and plants) + flows + S dx_near + by_slack d(slack)        S = - L_near,far
//   U_far,near
//
// So no new order of pivots is needed, and no dense equivalent. S must not depend on limit states, so a plant
// on the rim is *frozen* in its own, as the far ones are. Whoever uses a vicinity must see that none would switch.

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// What counts as reached by a step.
struct Reach {
  double move_pu = 0;   ///< Both ends of a line, if its angle or one of their magnitudes moves by more.
  double overstep = 1;  ///< A plant, if a step so many times as long would switch it.
};

/// `step` is by node. Some come twice.
std::vector<Node> nodes_reached(const Interior& area, std::span<const Pair> step, double share_step, Reach reach);

class Vicinity : public std::enable_shared_from_this<Vicinity> {
 public:
  /// Null if it would have over that part of the nodes. `start` is a whole area at a share of 0, whose factors were
  /// taken just there, and whose networks are not ramped.
  static std::shared_ptr<const Vicinity> around(const Interior& start, std::vector<Node> nodes, double most_part);

  /// `nodes` are closed as above, in the order of their pivots.
  Vicinity(const Interior& start, std::vector<Node> nodes);

  /// Of the whole area, by near node.
  [[nodiscard]] std::span<const Node> nodes() const { return nodes_; }
  /// The near nodes that have a line to a far one.
  [[nodiscard]] std::span<const Node> rim() const { return rim_; }
  /// They are all near, and none is frozen.
  [[nodiscard]] bool contains(std::span<const Node> nodes) const;
  /// By near node: dF by the slack, and the side for a rise of all far setpoints by one.
  [[nodiscard]] std::span<const Pair> by_slack() const { return reduced_[by_slack_column]; }
  [[nodiscard]] std::span<const Pair> by_rise() const { return reduced_[by_rise_column]; }

  /// Of a state on a path from the start, with the same residuals. It is evaluated, and has no factors.
  [[nodiscard]] Interior part_of(const Interior& whole) const;
  /// The other way, with the far buses following to first order. It has factors.
  [[nodiscard]] Interior whole_of(const Interior& part) const;
  /// By node of the whole area: the step from the state of which `part` was first taken.
  [[nodiscard]] std::vector<Pair> whole_step(const Interior& part) const;

  /// Adds the far buses' part of the Jacobian's row at that position.
  void add_row(int position, std::span<Block> blocks) const;
  /// Adds S times the step from `origin`, and the slack's part.
  void add_flows(const State& origin, const State& state, std::span<Complex> powers) const;

 private:
  enum Column : std::uint8_t { by_slack_column, by_share_column, by_rise_column };

  [[nodiscard]] bool leads_far(const Layout::End& end) const;
  [[nodiscard]] Network near_network() const;
  void solve_far_columns();
  void reduce_far_buses();
  void add_far_lines(Node node);
  [[nodiscard]] State near_state(const State& whole) const;

  Interior start_;
  std::vector<Node> nodes_;
  std::vector<Node> near_of_;  ///< By node of the whole area. -1 if it is far.
  std::vector<Node> rim_;
  std::vector<bool> is_frozen_;  ///< By near node.
  std::shared_ptr<const Problem> problem_;
  std::shared_ptr<const PackedNetwork> packed_;
  std::vector<Block> blocks_;                 ///< S, by slot of the near pattern.
  std::array<std::vector<Pair>, 3> halfway_;  ///< By node of the whole area: the far ones' columns, solved forward.
  std::array<std::vector<Pair>, 3> reduced_;
};

/// Where the far buses are linearised.
struct FarBuses {
  std::shared_ptr<const Vicinity> vicinity;
  Interior whole;
  State origin;                ///< The near part of that.
  std::vector<Complex> flows;  ///< There, by near node.
};

}  // namespace tieline::solver
