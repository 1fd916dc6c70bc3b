#include "solver/algebra/bordered_lu.hpp"

#include <suitesparse/camd.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/abandonment.hpp"
#include "base/check.hpp"
#include "base/spare_threads.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using Lists = std::vector<std::vector<int>>;

/// Minimum degree over the interior, counting the fill that each pivot would cause toward the border.
std::vector<Node> pivot_order(const Lists& neighbours, int interior_count) {
  const int count = static_cast<int>(neighbours.size());
  std::vector<int> starts{0};
  std::vector<int> rows;
  for (const auto& list : neighbours) {
    rows.insert(rows.end(), list.begin(), list.end());
    starts.push_back(static_cast<int>(rows.size()));
  }
  std::vector<Node> order(count);
  std::iota(order.begin(), order.end(), 0);
  if (!rows.empty()) {
    std::vector<int> stage(count, 0);
    std::fill(stage.begin() + interior_count, stage.end(), 1);
    const int status = camd_order(count, starts.data(), rows.data(), order.data(), nullptr, nullptr, stage.data());
    check(status >= CAMD_OK, "the pivots can be ordered");
    std::iota(order.begin() + interior_count, order.end(), interior_count);
  }
  return order;
}

/// For each interior position, the later positions that its pivot touches.
Lists upper_structure(const Lists& neighbours, std::span<const Node> node_at, std::span<const int> position_of,
                      int interior_count) {
  Lists upper(interior_count);
  for (int position = 0; position < interior_count; ++position) {
    auto& later = upper[position];
    for (const Node other : neighbours[node_at[position]]) {
      if (position_of[other] > position) {
        later.push_back(position_of[other]);
      }
    }
    sort_unique(later);
    if (!later.empty() && later.front() < interior_count) {
      auto& parent = upper[later.front()];
      parent.insert(parent.end(), later.begin() + 1, later.end());
    }
  }
  return upper;
}

/// The same fill, with each subtree's pivots together, so that a solve stays in the cache.
std::vector<Node> postorder(const Lists& upper, std::span<const Node> node_at) {
  const int interior_count = static_cast<int>(upper.size());
  const auto parent_of = [&](int position) {
    return upper[position].empty() ? interior_count : std::min(upper[position].front(), interior_count);
  };
  std::vector<int> sizes(interior_count + 1, 1);
  for (int position = 0; position < interior_count; ++position) {
    sizes[parent_of(position)] += sizes[position];
  }
  std::vector<int> free_ends(interior_count + 1, interior_count);
  std::vector<Node> order(node_at.begin(), node_at.end());
  for (int position = interior_count - 1; position >= 0; --position) {
    int& end = free_ends[parent_of(position)];
    order[end - 1] = node_at[position];
    free_ends[position] = end - 1;
    end -= sizes[position];
  }
  return order;
}

std::vector<int> inverse_of(std::span<const Node> order) {
  std::vector<int> positions(order.size());
  for (int position = 0; position < std::ssize(order); ++position) {
    positions[order[position]] = position;
  }
  return positions;
}

/// The other nodes keep their order, so each late one adds about one row to the factors.
void add_late_nodes(std::span<const Pattern::LateNode> late, Lists& neighbours, std::vector<Node>& order) {
  std::vector<int> ranks = inverse_of(order);
  std::ranges::for_each(ranks, [](int& rank) { rank *= 2; });
  for (const Pattern::LateNode& each : late) {
    int last = 0;
    for (const Node other : each.neighbours) {
      neighbours[each.node].push_back(other);
      neighbours[other].push_back(each.node);
      last = std::max(last, ranks[other]);
    }
    for (const Node other : each.after) {
      last = std::max(last, ranks[other]);
    }
    ranks[each.node] = last + 1;
  }
  std::ranges::stable_sort(order, {}, [&](Node node) { return ranks[node]; });
}

/// By position: the rows of `changed`, and those that depend on them.
std::vector<std::uint8_t> rows_reached(const Pattern& pattern, std::span<const Node> changed) {
  std::vector<std::uint8_t> is_reached(pattern.node_count());
  for (const Node node : changed) {
    int row = pattern.position_of(node);
    // A row's parent has all its other columns.
    while (std::exchange(is_reached[row], 1) == 0 && row < pattern.interior_count() && !pattern.reach(row).empty()) {
      const std::span reach = pattern.reach(row);
      row = reach.front();
      for (const int border : reach.first(row < pattern.interior_count() ? 0 : reach.size())) {
        is_reached[border] = 1;
      }
    }
  }
  return is_reached;
}

Block operator*(const Block& a, const Block& b) {
  return {a.p_by_angle * b.p_by_angle + a.p_by_magnitude * b.q_by_angle,
          a.p_by_angle * b.p_by_magnitude + a.p_by_magnitude * b.q_by_magnitude,
          a.q_by_angle * b.p_by_angle + a.q_by_magnitude * b.q_by_angle,
          a.q_by_angle * b.p_by_magnitude + a.q_by_magnitude * b.q_by_magnitude};
}

Pair operator*(const Block& a, const Pair& x) {
  return {a.p_by_angle * x.p + a.p_by_magnitude * x.q, a.q_by_angle * x.p + a.q_by_magnitude * x.q};
}

Block transposed(const Block& a) {
  return {a.p_by_angle, a.q_by_angle, a.p_by_magnitude, a.q_by_magnitude};
}

void operator-=(Pair& a, const Pair& b) {
  a.p -= b.p;
  a.q -= b.q;
}

double size_of(const Block& a) {
  return (std::abs(a.p_by_angle) + std::abs(a.p_by_magnitude) + std::abs(a.q_by_angle) + std::abs(a.q_by_magnitude)) /
         2;
}

/// Or NaN, if there is one.
float largest_change(std::span<const Block> before, const Block* after) {
  double largest = 0;
  for (const Block& a : before) {
    const Block& b = *after++;
    const double change = size_of({a.p_by_angle - b.p_by_angle, a.p_by_magnitude - b.p_by_magnitude,
                                   a.q_by_angle - b.q_by_angle, a.q_by_magnitude - b.q_by_magnitude});
    largest = std::max(largest, change) + 0 * change;
  }
  return static_cast<float>(largest);
}

/// Of the determinant.
int sign_of(const Block& a) {
  return a.p_by_angle * a.q_by_magnitude < a.p_by_magnitude * a.q_by_angle ? -1 : 1;
}

Block inverse_of(Block a) {
  constexpr double nudge = 1e-7;
  const auto determinant = [&a] { return a.p_by_angle * a.q_by_magnitude - a.p_by_magnitude * a.q_by_angle; };
  if (std::abs(determinant()) < nudge * nudge / 2) [[unlikely]] {
    a.p_by_angle += std::copysign(nudge, a.p_by_angle + a.q_by_magnitude);
    a.q_by_magnitude += std::copysign(nudge, a.p_by_angle + a.q_by_magnitude);
  }
  const double scale = 1 / determinant();
  return {scale * a.q_by_magnitude, -scale * a.p_by_magnitude, -scale * a.q_by_angle, scale * a.p_by_angle};
}

}  // namespace

Lists neighbours_of(int node_count, std::span<const std::pair<Node, Node>> edges) {
  Lists neighbours(node_count);
  for (const auto& [from, to] : edges) {
    if (from != to) {
      neighbours[from].push_back(to);
      neighbours[to].push_back(from);
    }
  }
  return neighbours;
}

Pattern::Pattern(int node_count, int interior_count, std::span<const std::pair<Node, Node>> edges,
                 std::span<const LateNode> late)
    : interior_count_(interior_count) {
  Lists neighbours = neighbours_of(node_count, edges);
  std::vector<Node> by_degree = pivot_order(neighbours, interior_count);
  add_late_nodes(late, neighbours, by_degree);
  node_at_ = postorder(upper_structure(neighbours, by_degree, inverse_of(by_degree), interior_count), by_degree);
  position_of_ = inverse_of(node_at_);
  is_late_.resize(node_count);
  for (const LateNode& each : late) {
    is_late_[position_of_[each.node]] = 1;
  }

  place(upper_structure(neighbours, node_at_, position_of_, interior_count));
}

Pattern::Pattern(const Pattern& whole, std::span<const Node> nodes)
    : interior_count_(static_cast<int>(nodes.size()) - (whole.node_count() - whole.interior_count())),
      node_at_(nodes.size()),
      is_late_(nodes.size()) {
  std::iota(node_at_.begin(), node_at_.end(), 0);
  position_of_ = node_at_;
  std::vector<int> places(whole.node_count());
  for (int place = 0; place < node_count(); ++place) {
    places[whole.position_of(nodes[place])] = place;
    is_late_[place] = whole.is_late_[whole.position_of(nodes[place])];
  }
  Lists upper(interior_count_);
  for (int place = 0; place < interior_count_; ++place) {
    const std::span reach = whole.reach(whole.position_of(nodes[place]));
    upper[place].resize(reach.size());
    std::ranges::transform(reach, upper[place].begin(), [&](int later) { return places[later]; });
  }
  place(upper);
}

void Pattern::place(const Lists& upper) {
  const int interior_count = interior_count_;
  Lists lower(node_count());
  for (int position = 0; position < interior_count; ++position) {
    for (const int later : upper[position]) {
      lower[later].push_back(position);
    }
  }
  find_runs(lower, upper);
  place_rows(lower, upper);
  supernode_ends_.resize(interior_count);
  for (int position = interior_count - 1; position >= 0; --position) {
    const int next = position + 1;
    const bool goes_on =
        next < interior_count && upper[position].size() == upper[next].size() + 1 && upper[position].front() == next;
    supernode_ends_[position] = goes_on ? supernode_ends_[next] : next;
  }
  column_nodes_.resize(columns_.size());
  std::ranges::transform(columns_, column_nodes_.begin(), [this](int column) { return node_at_[column]; });
}

void Pattern::find_runs(const Lists& lower, const Lists& upper) {
  constexpr std::int64_t least_products = 20'000;
  constexpr int rows_in_a_panel = 64;
  constexpr int rows_in_a_run = 1024;
  for (int position = 0; position < node_count(); ++position) {
    std::int64_t products = 0;
    for (const int pivot : lower[position]) {
      products += std::ssize(upper[pivot]) + 1;
    }
    const bool is_long = products >= least_products;
    if (runs_.empty() || position == interior_count_ || runs_.back().is_panel != is_long ||
        position - runs_.back().first == (is_long ? rows_in_a_panel : rows_in_a_run)) {
      runs_.push_back({.first = position, .is_panel = is_long});
    }
    runs_.back().end = position + 1;
  }
}

// Most rows have one to three blocks, so a pass that met them in postorder would spend its time on mispredicted
// branches. Those of one height in the tree do not depend on each other, and are sorted by the length of their `part`.
std::vector<int> Pattern::sorted_rows(const Run& run, const Lists& upper, const Lists& part) const {
  std::vector<int> order(run.end - run.first);
  std::iota(order.begin(), order.end(), run.first);
  if (run.is_panel || run.first >= interior_count_) {
    return order;
  }
  std::vector<int> heights(order.size());
  for (const int position : order) {
    if (!upper[position].empty() && upper[position].front() < run.end) {
      int& above = heights[upper[position].front() - run.first];
      above = std::max(above, heights[position - run.first] + 1);
    }
  }
  std::ranges::sort(order, {}, [&](int position) {
    return std::tuple(heights[position - run.first], part[position].size(), upper[position].size(), position);
  });
  return order;
}

void Pattern::place_rows(const Lists& lower, const Lists& upper) {
  rows_.resize(node_count());
  diagonals_.resize(node_count());
  const auto append = [this](const std::vector<int>& columns, int& first, int& end) {
    first = slot_count();
    columns_.insert(columns_.end(), columns.begin(), columns.end());
    end = slot_count();
  };
  for (Run& run : runs_) {
    run.slots[0].first = slot_count();
    for (const int position : sorted_rows(run, upper, lower)) {
      append(lower[position], rows_[position].lower, rows_[position].pivot);
      factoring_order_.push_back(position);
      lower_visits_.push_back({node_at_[position], static_cast<int>(lower[position].size())});
      if (position < interior_count_) {
        diagonals_[position] = slot_count();
        columns_.push_back(position);
      }
    }
    run.slots[0].second = slot_count();
  }
  std::vector<int> border(node_count() - interior_count_);
  std::iota(border.begin(), border.end(), interior_count_);
  for (Run& run : std::views::reverse(runs_)) {
    run.slots[1].first = slot_count();
    const std::vector<int> order = sorted_rows(run, upper, upper);
    for (const int position : std::views::reverse(order)) {
      append(position < interior_count_ ? upper[position] : border, rows_[position].upper, rows_[position].end);
      if (position < interior_count_) {
        upper_visits_.push_back({node_at_[position], static_cast<int>(upper[position].size())});
      } else {
        diagonals_[position] = rows_[position].upper + position - interior_count_;
      }
    }
    run.slots[1].second = slot_count();
  }
}

int Pattern::slot(Node row, Node column) const {
  if (row == column) {
    return diagonal_slot(row);
  }
  const Row& slots = rows_[position_of_[row]];
  const bool is_lower = position_of_[column] < std::min(position_of_[row], interior_count_);
  const auto end = columns_.begin() + (is_lower ? slots.pivot : slots.end);
  const auto found =
      std::lower_bound(columns_.begin() + (is_lower ? slots.lower : slots.upper), end, position_of_[column]);
  check(found != end && *found == position_of_[column], "the block is in the pattern");
  return static_cast<int>(found - columns_.begin());
}

BorderedLu::BorderedLu(std::shared_ptr<const Pattern> pattern, const RowFiller& fill) : pattern_(std::move(pattern)) {
  allocate();
  for (const Pattern::Run& run : pattern_->runs()) {
    stop_if_abandoned();
    for (const auto& [first, end] : run.slots) {
      std::fill(blocks_.get() + first, blocks_.get() + end, Block{});
    }
    if (run.is_panel) {
      factor_panel(run.first, run.end, fill);
      continue;
    }
    for (const int row : pattern_->factoring_order().first(run.end).subspan(run.first)) {
      factor_row(row, fill);
    }
  }
}

BorderedLu::BorderedLu(const BorderedLu& earlier, std::span<const Node> changed, const RowFiller& fill,
                       const Allowance& allowance)
    : pattern_(earlier.pattern_), errors_(earlier.errors_), border_mark_(earlier.border_mark_), sign_(earlier.sign_) {
  allocate();
  factor_again(changed, fill, allowance, earlier.blocks_.get());
}

BorderedLu::BorderedLu(BorderedLu&& earlier, std::span<const Node> changed, const RowFiller& fill,
                       const Allowance& allowance)
    : BorderedLu(std::move(earlier)) {
  factor_again(changed, fill, allowance, nullptr);
}

bool BorderedLu::absorbs(int row, std::span<const float> changes, const Allowance& allowance) {
  const Pattern::Row& slots = pattern_->rows()[row];
  double error = errors_[row];
  for (int slot = slots.lower; slot < slots.pivot; ++slot) {
    if (const float change = changes[pattern_->columns()[slot]]; change != 0) {
      error += change * size_of(blocks_[slot]);
    }
  }
  errors_[row] = static_cast<float>(error);
  // A pivot that nearly vanishes decides the sign.
  constexpr double part_of_a_pivot = 0.003;
  return error < allowance(pattern_->node_at(row)) &&
         (row >= pattern_->interior_count() || error * size_of(blocks_[slots.pivot]) < part_of_a_pivot);
}

void BorderedLu::factor_again(std::span<const Node> changed, const RowFiller& fill, const Allowance& allowance,
                              const Block* earlier) {
  const Pattern& pattern = *pattern_;
  constexpr std::uint8_t is_changed = 2;
  std::vector<std::uint8_t> reached = rows_reached(pattern, changed);
  for (const Node node : changed) {
    reached[pattern.position_of(node)] = is_changed;
  }
  errors_.resize(pattern.node_count());
  std::vector<float> changes(pattern.node_count());  // By position: the most in its part of U.
  const auto is_stale = [&](int row) {
    return reached[row] != 0 && (reached[row] == is_changed || !allowance || !absorbs(row, changes, allowance));
  };
  const RowFiller refill = [&](int row, std::span<Block> blocks) {
    const Pattern::Row& slots = pattern.rows()[row];
    std::fill(blocks.begin() + slots.lower, blocks.begin() + slots.pivot, Block{});
    std::fill(blocks.begin() + slots.upper, blocks.begin() + slots.end, Block{});
    blocks[pattern.diagonal_slots()[row]] = {};
    fill(row, blocks);
  };
  std::vector<Block> before;
  bool has_new_border = false;
  for (const Pattern::Run& run : pattern.runs()) {
    stop_if_abandoned();
    for (const auto& [first, end] : std::span(run.slots).first(earlier != nullptr ? 2 : 0)) {
      std::copy(earlier + first, earlier + end, blocks_.get() + first);
    }
    for (const int row : pattern.factoring_order().first(run.end).subspan(run.first)) {
      if (!is_stale(row)) {
        continue;
      }
      errors_[row] = 0;
      const Pattern::Row& slots = pattern.rows()[row];
      const bool is_interior = row < pattern.interior_count();
      sign_ *= is_interior ? sign_of(blocks_[slots.pivot]) : 1;
      has_new_border = has_new_border || !is_interior;
      before.assign(blocks_.get() + slots.upper, blocks_.get() + (is_interior ? slots.end : slots.upper));
      factor_row(row, refill);
      changes[row] = largest_change(before, blocks_.get() + slots.upper);
    }
  }
  if (has_new_border) {
    border_mark_ = std::make_shared<char>();
  }
}

int BorderedLu::sign_of_pivots(std::span<const Node> nodes) const {
  int sign = 1;
  for (const Node node : nodes) {
    sign *= node < pattern_->interior_count() ? sign_of(blocks_[pattern_->diagonal_slot(node)]) : 1;
  }
  return sign;
}

void BorderedLu::allocate() {
  blocks_.reset(static_cast<Block*>(::operator new(sizeof(Block) * pattern_->slot_count(), cache_line)));
}

void BorderedLu::factor_row(int row, const RowFiller& fill) {
  fill(row, {blocks_.get(), pattern_->columns().size()});
  eliminate_row(row, pattern_->rows()[row].lower, pattern_->rows()[row].pivot);
  divide_by_pivot(row);
}

// Most of the work is taking out the rows above the panel, which each of its rows can do by itself.
void BorderedLu::factor_panel(int first, int end, const RowFiller& fill) {
  const std::span rows = pattern_->rows();
  const auto first_slot_within = [&](int row) {
    const int* columns = pattern_->columns().data();
    return static_cast<int>(std::lower_bound(columns + rows[row].lower, columns + rows[row].pivot, first) - columns);
  };
  for_each_index(end - first, [&](int index) {
    fill(first + index, {blocks_.get(), pattern_->columns().size()});
    eliminate_row(first + index, rows[first + index].lower, first_slot_within(first + index));
  });
  for (int row = first; row < end; ++row) {
    eliminate_row(row, first_slot_within(row), rows[row].pivot);
    divide_by_pivot(row);
  }
}

void BorderedLu::divide_by_pivot(int row) {
  if (row < pattern_->interior_count()) {
    const Pattern::Row slots = pattern_->rows()[row];
    if (double& pivot = blocks_[slots.pivot].q_by_magnitude; std::abs(pivot) < 1 && pattern_->is_late(row)) {
      pivot = 1;
    }
    const Block inverse = blocks_[slots.pivot] = inverse_of(blocks_[slots.pivot]);
    sign_ *= sign_of(inverse);
    for (int slot = slots.upper; slot < slots.end; ++slot) {
      blocks_[slot] = inverse * blocks_[slot];
    }
  }
}

void BorderedLu::add_schur_complement(std::span<const int> border, View<double> sum) const {
  for (int row = 0; row < std::ssize(border); ++row) {
    const Block* blocks = &blocks_[pattern_->rows()[pattern_->interior_count() + border[row]].upper];
    double* p = sum[2 * row];
    double* q = sum[2 * row + 1];
    for (int column = 0; column < std::ssize(border); ++column) {
      const Block block = blocks[border[column]];
      p[2 * column] += block.p_by_angle;
      p[2 * column + 1] += block.p_by_magnitude;
      q[2 * column] += block.q_by_angle;
      q[2 * column + 1] += block.q_by_magnitude;
    }
  }
}

void BorderedLu::forward(std::span<Pair> side) const {
  solve(Triangle::lower, std::array{side.data()});
}

void BorderedLu::backward(std::span<Pair> side) const {
  solve(Triangle::upper, std::array{side.data()});
}

// The steps of `backward`, transposed and in reverse. A few weights reach only a few rows.
void BorderedLu::border_sensitivities(std::span<Pair> side) const {
  const Pattern& pattern = *pattern_;
  for (int row = 0; row < pattern.interior_count(); ++row) {
    if (const Pair own = side[pattern.node_at(row)]; own.p != 0 || own.q != 0) {
      for (int slot = pattern.rows()[row].upper; slot < pattern.rows()[row].end; ++slot) {
        side[pattern.column_nodes()[slot]] -= transposed(blocks_[slot]) * own;
      }
    }
  }
}

// The steps of `backward` and `forward`, transposed and in reverse.
void BorderedLu::sensitivities(std::span<Pair> side) const {
  const Pattern& pattern = *pattern_;
  const auto spread = [&](int row, int first_slot, int end_slot) {
    for (int slot = first_slot; slot < end_slot && pattern.columns()[slot] < pattern.interior_count(); ++slot) {
      side[pattern.node_at(pattern.columns()[slot])] -= transposed(blocks_[slot]) * side[pattern.node_at(row)];
    }
  };
  for (int row = 0; row < pattern.interior_count(); ++row) {
    spread(row, pattern.rows()[row].upper, pattern.rows()[row].end);
  }
  for (int row = pattern.node_count() - 1; row >= 0; --row) {
    Pair& own = side[pattern.node_at(row)];
    own = row < pattern.interior_count() ? transposed(blocks_[pattern.rows()[row].pivot]) * own : Pair{-own.p, -own.q};
    spread(row, pattern.rows()[row].lower, pattern.rows()[row].pivot);
  }
}

}  // namespace tieline::solver
