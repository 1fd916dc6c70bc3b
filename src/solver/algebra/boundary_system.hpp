#pragma once

// The boundary system: at each X-node, the flows into its halves cancel.
//
//   sum over areas a of  J_a * (step of a's X-nodes, step of the slack) = side
//
// X-nodes are numbered from 0 over the whole interconnection. In a matrix of sides or steps, X-node x has rows 2x and
// 2x + 1 (P and Q, or angle and magnitude), the last row is the slack's step, and each column is a case.

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "solver/algebra/dense.hpp"
#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// From this size on, one pass over the parts or the fronts is worth sharing among threads.
inline constexpr int least_shared_x_nodes = 1000;

/// `place` counts two for each of `x_nodes`.
inline int row_of(std::span<const int> x_nodes, int place) {
  return 2 * x_nodes[place / 2] + place % 2;
}
std::vector<int> rows_of(std::span<const int> x_nodes);
/// The rows of `x_nodes` in a boundary of the whole system, and its last two: the slack and the share.
std::vector<double> part_of(std::span<const double> boundary, std::span<const int> x_nodes);

/// One area's J, or that of several together.
struct BoundaryPart {
  std::vector<int> x_nodes;
  /// Two rows and two columns for each of `x_nodes`, then a column for the slack.
  Matrix jacobian;

  /// To first order, for one column of steps of the whole system.
  [[nodiscard]] std::vector<double> change_of_flows(std::span<const double> steps) const;
  /// `by_x_node` covers the whole system. If each X-node's angle and magnitude are then out by e over its stiffness, in
  /// any direction, the root mean square error of each flow is at most 2e.
  void raise_to_stiffness(std::span<double> by_x_node) const;
};

/// Eliminates every X-node but the kept ones, up an EliminationTree. Spare threads take its branches.
class Reduction {
 public:
  struct Front {
    std::vector<const void*> sources;  ///< The parts and fronts that it merges. They only tell it from others.
    std::vector<int> inner_rows;
    std::vector<int> outer_rows;  ///< The slack's row is last.
    DenseLu inner;
    Matrix outer_by_inner;
    Matrix response;  ///< inner^-1 * inner_by_outer.
  };

  /// An X-node that is in no part is ignored, and its rows are left alone. It shares each front of the `alike` ones
  /// that has the very same parts below it, so their parts must still exist, unchanged. That changes no bit.
  Reduction(std::span<const BoundaryPart* const> parts, int x_count, std::vector<int> kept,
            std::span<const Reduction* const> alike = {});

  /// All the parts as the kept X-nodes see them, in the order of `kept`.
  [[nodiscard]] const BoundaryPart& equivalent() const { return equivalent_; }
  /// Leaves the equivalent's sides in the rows of the kept X-nodes, and intermediates in the others.
  void reduce(Matrix& sides) const;
  /// Given those intermediates, and the steps of the kept X-nodes and the slack, fills in the other steps.
  void expand(Matrix& steps) const;
  /// In the order of elimination.
  [[nodiscard]] std::span<const std::shared_ptr<const Front>> fronts() const { return fronts_; }
  /// Of the determinant of what was eliminated.
  [[nodiscard]] int sign() const;

 private:
  struct Plan;
  /// Some fronts side by side, each with all that lie below it.
  struct Branches {
    std::vector<int> fronts;
    double entries = 0;        ///< Of all their responses.
    double spare_entries = 0;  ///< Those outside the largest branch.
  };

  [[nodiscard]] Branches branches_at(const Plan& plan, std::span<const int> nodes) const;
  void expand(const Branches& branches, Matrix& steps) const;
  [[nodiscard]] Front outline_of(const Plan& plan, std::size_t merger) const;
  void share_fronts(const Plan& plan, std::span<const Reduction* const> alike);
  void note_wanted_remainders(const Plan& plan, std::span<const Reduction* const> alike);
  std::vector<std::shared_ptr<const BoundaryPart>> parts_at(const Plan& plan, std::span<const int> nodes);
  BoundaryPart merge(const Plan& plan, std::size_t merger);

  std::vector<std::shared_ptr<const Front>> fronts_;
  std::vector<Branches> below_;  ///< By front.
  Branches top_;
  /// What the highest shared fronts leave. The next reduction mostly differs in the same parts, and needs these again.
  std::map<const Front*, std::shared_ptr<const BoundaryPart>> remainders_;
  BoundaryPart equivalent_;
};

/// Solves a part that holds a whole interconnection. Its first X-node's angle is the gauge, and does not move.
class GaugedLu {
 public:
  explicit GaugedLu(BoundaryPart whole);
  /// Touches only the rows of the part's X-nodes and the slack.
  void solve(Matrix& sides) const;
  /// Of the determinant, which is the same for every gauge.
  [[nodiscard]] int sign() const { return factors_.sign(); }

 private:
  std::vector<int> rows_;
  DenseLu factors_;
};

/// Solves the boundary system of one connected island. A singular one gives steps that are huge or not finite.
class BoundaryLu {
 public:
  /// Some part has an X-node.
  BoundaryLu(std::span<const BoundaryPart* const> parts, int x_count);
  /// Replaces sides with steps. `sides` has 2 * x_count + 1 rows.
  void solve(Matrix& sides) const;
  /// Of the determinant.
  [[nodiscard]] int sign() const { return reduction_.sign() * root_.sign(); }

 private:
  Reduction reduction_;
  GaugedLu root_;
};

}  // namespace tieline::solver
