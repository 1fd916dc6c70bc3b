#pragma once

// Sparse LU in 2x2 blocks that stops before the border:
//
//   | A  B |   | L  0 | | U  W |
//   | C  D | = | K  I | | 0  S |      S = D - C A^-1 B
//
// With an area's buses as the interior and its X-nodes as the border, one pass gives both the factors of the area and
// its equivalent S. The order of the pivots is fixed by the pattern, which a model keeps through all its snapshots,
// outages and limit states: those only change values.

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <new>
#include <span>
#include <utility>
#include <vector>

#include "solver/algebra/dense.hpp"
#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// A bus or an X-node of one area. The buses come first.
using Node = std::int32_t;

/// One node's two equations (P, Q) or two unknowns (angle, magnitude).
struct Pair {
  double p = 0;
  double q = 0;
};

/// How one node's equations depend on one node's unknowns.
struct Block {
  double p_by_angle = 0;
  double p_by_magnitude = 0;
  double q_by_angle = 0;
  double q_by_magnitude = 0;
};

/// By node, once for each edge.
std::vector<std::vector<Node>> neighbours_of(int node_count, std::span<const std::pair<Node, Node>> edges);

/// Where the blocks of a matrix and its factors stand. Rows and columns are in pivot order; the border keeps its own.
class Pattern {
 public:
  /// A row's slots, each part by rising columns.
  struct Row {
    int lower = 0;
    int pivot = 0;  ///< Where the multipliers end. A row of the border has no pivot, and its upper part is of S.
    int upper = 0;
    int end = 0;
  };

  /// A row as a solve meets it. Its blocks follow those of the one before.
  struct Visit {
    Node node = 0;
    int length = 0;
  };

  /// Positions that are factored together, while their slots are in the cache. A panel's rows are so long that threads
  /// can share them.
  struct Run {
    int first = 0;
    int end = 0;
    bool is_panel = false;
    std::array<std::pair<int, int>, 2> slots;  ///< The range of each triangle.
  };

  /// An interior node with no edge, whose pivot would vanish if it came before its neighbours' or those of `after`.
  /// If its `q_by_magnitude` is still under 1 in size, it counts as 1.
  struct LateNode {
    Node node = 0;
    std::vector<Node> neighbours;
    std::vector<Node> after;
  };

  /// Nodes from `interior_count` on are the border. An edge gives both of its off-diagonal blocks.
  Pattern(int node_count, int interior_count, std::span<const std::pair<Node, Node>> edges,
          std::span<const LateNode> late = {});

  /// The rows and columns of `nodes`, which are numbered in their order. That is the order of their pivots, and they
  /// include all their ancestors and the whole border.
  Pattern(const Pattern& whole, std::span<const Node> nodes);

  [[nodiscard]] int node_count() const { return static_cast<int>(node_at_.size()); }
  [[nodiscard]] int interior_count() const { return interior_count_; }
  [[nodiscard]] int slot_count() const { return static_cast<int>(columns_.size()); }
  /// Found by search, so keep the slots of the edges.
  [[nodiscard]] int slot(Node row, Node column) const;
  [[nodiscard]] int diagonal_slot(Node node) const { return diagonals_[position_of_[node]]; }

  [[nodiscard]] bool is_late(int position) const { return is_late_[position] != 0; }
  [[nodiscard]] int position_of(Node node) const { return position_of_[node]; }
  [[nodiscard]] Node node_at(int position) const { return node_at_[position]; }
  /// By position.
  [[nodiscard]] std::span<const Row> rows() const { return rows_; }
  /// The later positions that an interior pivot touches.
  [[nodiscard]] std::span<const int> reach(int position) const {
    return columns().first(rows_[position].end).subspan(rows_[position].upper);
  }
  /// The rows of a triangle in the order of their slots, in which it can be solved. The upper one follows the lower.
  [[nodiscard]] std::span<const Visit> visits(Triangle triangle) const {
    return triangle == Triangle::lower ? lower_visits_ : upper_visits_;
  }
  [[nodiscard]] std::span<const int> diagonal_slots() const { return diagonals_; }
  /// By slot, the position of its column.
  [[nodiscard]] std::span<const int> columns() const { return columns_; }
  [[nodiscard]] std::span<const Node> column_nodes() const { return column_nodes_; }
  /// By interior position: the end of the run of rows from there on, of which each has the next as its first column
  /// and shares all the others with it.
  [[nodiscard]] std::span<const int> supernode_ends() const { return supernode_ends_; }
  [[nodiscard]] std::span<const Run> runs() const { return runs_; }
  /// The positions in the order of the lower triangle's visits. Each run keeps its place, and a panel its order.
  [[nodiscard]] std::span<const int> factoring_order() const { return factoring_order_; }

 private:
  using Lists = std::vector<std::vector<int>>;

  /// From the later positions that each interior pivot touches.
  void place(const Lists& upper);
  void find_runs(const Lists& lower, const Lists& upper);
  [[nodiscard]] std::vector<int> sorted_rows(const Run& run, const Lists& upper, const Lists& part) const;
  void place_rows(const Lists& lower, const Lists& upper);

  int interior_count_;
  std::vector<Node> node_at_;
  std::vector<int> position_of_;
  std::vector<std::uint8_t> is_late_;
  std::vector<Row> rows_;
  std::vector<Visit> lower_visits_;
  std::vector<Visit> upper_visits_;
  std::vector<int> diagonals_;
  std::vector<int> columns_;
  std::vector<Node> column_nodes_;
  std::vector<int> supernode_ends_;
  std::vector<Run> runs_;
  std::vector<int> factoring_order_;
};

class BorderedLu {
 public:
  /// Adds the matrix's row at a position to `blocks`, by slot. Several threads may call it, for different rows.
  using RowFiller = std::function<void(int position, std::span<Block> blocks)>;

  /// By node: the error that its row may be left with, as an admittance.
  using Allowance = std::function<double(Node)>;

  /// With no values.
  explicit BorderedLu(std::shared_ptr<const Pattern> pattern) : pattern_(std::move(pattern)) {}
  /// Each row is filled just before it is factored, while it is in the cache. A vanishing pivot is nudged, so the
  /// solution for a singular interior is huge, not undefined.
  BorderedLu(std::shared_ptr<const Pattern> pattern, const RowFiller& fill);
  /// For a matrix that differs from an `earlier` one in the rows of a few nodes. It fills and factors only those and
  /// the rows that depend on them, and copies the others. A change fades on its way up the tree, whose top is most of
  /// the work, so a row is also kept while all that has reached it is within its `allowance`. Such a row is still a sum
  /// of true ones, so a common turn of all voltages still changes no flow.
  BorderedLu(const BorderedLu& earlier, std::span<const Node> changed, const RowFiller& fill,
             const Allowance& allowance = {});
  /// The same in the earlier one's memory, since the copy would cost as much as the factoring.
  BorderedLu(BorderedLu&& earlier, std::span<const Node> changed, const RowFiller& fill,
             const Allowance& allowance = {});

  [[nodiscard]] const Pattern& pattern() const { return *pattern_; }

  /// Multipliers left of the diagonal, the pivots' inverses on it, and U and W, divided by their
  /// row's pivot, to its right.
  [[nodiscard]] std::span<const Block> blocks() const {
    return {blocks_.get(), blocks_ ? pattern_->columns().size() : 0};
  }
  /// Of the determinant of A.
  [[nodiscard]] int sign() const { return sign_; }
  /// Of the product of those nodes' pivots. The border has none.
  [[nodiscard]] int sign_of_pivots(std::span<const Node> nodes) const;
  /// Factors that have the same one have the same S.
  [[nodiscard]] const std::shared_ptr<const void>& border_mark() const { return border_mark_; }
  /// Adds part of S to the top left of `sum`: two rows and two columns for each of `border`, which counts from the
  /// first border node.
  void add_schur_complement(std::span<const int> border, View<double> sum) const;

  /// `side` is by node. Turns (r_i, r_b) into (an intermediate, r_b - C A^-1 r_i).
  void forward(std::span<Pair> side) const;
  /// Turns (that intermediate, x_b) into (A^-1 (r_i - B x_b), x_b). It is linear in both, like `forward`.
  void backward(std::span<Pair> side) const;
  /// `forward` for the lower triangle, or `backward` for the upper, on up to three sides in one pass.
  void solve(Triangle triangle, std::span<Pair* const> sides) const;
  /// Turns the weights (w_i, w_b) of a sum w_i x_i + w_b C x_i, where x_i = A^-1 r_i, into its derivatives by r_i.
  void sensitivities(std::span<Pair> side) const;
  /// Turns the weights (w_i, w_b) of a sum w_i x_i + w_b x_b, where x_i = -A^-1 B x_b, into (an intermediate, its
  /// derivatives by x_b).
  void border_sensitivities(std::span<Pair> side) const;

 private:
  struct Release {
    void operator()(Block* blocks) const { ::operator delete(blocks, cache_line); }
  };
  static constexpr std::align_val_t cache_line{64};

  /// Its values are not set.
  void allocate();
  /// `earlier` has the blocks to copy, unless they are in place.
  void factor_again(std::span<const Node> changed, const RowFiller& fill, const Allowance& allowance,
                    const Block* earlier);
  /// Adds to the row's error what the `changes` of earlier rows do to it, and says whether that is still allowed.
  bool absorbs(int row, std::span<const float> changes, const Allowance& allowance);
  void factor_row(int row, const RowFiller& fill);
  void factor_panel(int first, int end, const RowFiller& fill);
  /// Takes out of `row` the rows that its multipliers between two slots stand for.
  void eliminate_row(int row, int first_slot, int end_slot);
  void divide_by_pivot(int row);

  std::shared_ptr<const Pattern> pattern_;
  std::unique_ptr<Block[], Release> blocks_;
  std::vector<float> errors_;  ///< By position, or empty: of the rows that were kept.
  std::shared_ptr<const void> border_mark_ = std::make_shared<char>();
  int sign_ = 1;
};

}  // namespace tieline::solver
