#include "solver/algebra/bordered_lu.hpp"

#include <suitesparse/camd.h>

#include <algorithm>
#include <cmath>
#include <numeric>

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

Pattern::Pattern(int node_count, int interior_count, std::span<const std::pair<Node, Node>> edges)
    : interior_count_(interior_count) {
  const Lists neighbours = neighbours_of(node_count, edges);
  const std::vector<Node> by_degree = pivot_order(neighbours, interior_count);
  node_at_ = postorder(upper_structure(neighbours, by_degree, inverse_of(by_degree), interior_count), by_degree);
  position_of_ = inverse_of(node_at_);

  Lists upper = upper_structure(neighbours, node_at_, position_of_, interior_count);
  Lists lower(node_count);
  for (int position = 0; position < interior_count; ++position) {
    for (const int later : upper[position]) {
      lower[later].push_back(position);
    }
  }
  for (int position = 0; position < node_count; ++position) {
    row_starts_.push_back(slot_count());
    columns_.insert(columns_.end(), lower[position].begin(), lower[position].end());
    lower_ends_.push_back(slot_count());
    diagonals_.push_back(slot_count() + std::max(position - interior_count, 0));
    if (position < interior_count) {
      columns_.push_back(position);
      columns_.insert(columns_.end(), upper[position].begin(), upper[position].end());
    } else {
      for (int border = interior_count; border < node_count; ++border) {
        columns_.push_back(border);
      }
    }
  }
  row_starts_.push_back(slot_count());
  supernode_ends_.resize(interior_count);
  for (int position = interior_count - 1; position >= 0; --position) {
    const int next = position + 1;
    const bool goes_on =
        next < interior_count && upper[position].size() == upper[next].size() + 1 && upper[position].front() == next;
    supernode_ends_[position] = goes_on ? supernode_ends_[next] : next;
  }
  column_nodes_.resize(columns_.size());
  std::ranges::transform(columns_, column_nodes_.begin(), [this](int column) { return node_at_[column]; });
  find_panels();
}

void Pattern::find_panels() {
  constexpr std::int64_t least_products = 20'000;
  constexpr int most_rows = 64;
  const auto is_long = [this](int row) {
    std::int64_t products = 0;
    for (int slot = row_starts_[row]; slot < lower_ends_[row]; ++slot) {
      products += row_starts_[columns_[slot] + 1] - lower_ends_[columns_[slot]];
    }
    return products >= least_products;
  };
  for (int first = 0; first < node_count(); first = panel_ends_.back()) {
    int end = first;
    while (end < std::min(node_count(), first + most_rows) && is_long(end)) {
      ++end;
    }
    end = std::max(end, first + 1);
    panel_ends_.resize(end, end);
  }
}

int Pattern::slot(Node row, Node column) const {
  const auto begin = columns_.begin() + row_starts_[position_of_[row]];
  const auto end = columns_.begin() + row_starts_[position_of_[row] + 1];
  const auto found = std::lower_bound(begin, end, position_of_[column]);
  check(found != end && *found == position_of_[column], "the block is in the pattern");
  return static_cast<int>(found - columns_.begin());
}

BorderedLu::BorderedLu(std::shared_ptr<const Pattern> pattern, const RowFiller& fill) : pattern_(std::move(pattern)) {
  blocks_.reserve(pattern_->slot_count());
  for (int row = 0; row < pattern_->node_count();) {
    row = factor_from(row, fill);
  }
}

BorderedLu::BorderedLu(const BorderedLu& earlier, std::span<const Node> changed, const RowFiller& fill)
    : pattern_(earlier.pattern_), sign_(earlier.sign_) {
  const Pattern& pattern = *pattern_;
  std::vector<std::uint8_t> is_stale(pattern.node_count());
  for (const Node node : changed) {
    is_stale[pattern.position_of(node)] = 1;
  }
  blocks_.reserve(pattern.slot_count());
  const auto copy_until = [&](int slot) {
    blocks_.insert(blocks_.end(), earlier.blocks_.begin() + std::ssize(blocks_), earlier.blocks_.begin() + slot);
  };
  for (int row = 0, factored_until = 0; row < pattern.node_count(); ++row) {
    if (is_stale[row] != 0 && row >= factored_until) {
      copy_until(pattern.row_starts()[row]);
      factored_until = factor_from(row, fill);
    }
    if (row < factored_until && row < pattern.interior_count()) {
      sign_ *= sign_of(earlier.blocks_[pattern.lower_ends()[row]]);
      for (int slot = pattern.lower_ends()[row] + 1; slot < pattern.row_starts()[row + 1]; ++slot) {
        is_stale[pattern.columns()[slot]] = 1;
      }
    }
  }
  copy_until(pattern.slot_count());
}

int BorderedLu::factor_from(int first, const RowFiller& fill) {
  const int end = pattern_->panel_ends()[first];
  blocks_.resize(pattern_->row_starts()[end]);
  if (end > first + 1) {
    factor_panel(first, end, fill);
  } else {
    fill(first, blocks_);
    eliminate_row(first, pattern_->row_starts()[first], pattern_->lower_ends()[first]);
    divide_by_pivot(first);
  }
  return end;
}

// Most of the work is taking out the rows above the panel, which each of its rows can do by itself.
void BorderedLu::factor_panel(int first, int end, const RowFiller& fill) {
  const Pattern& pattern = *pattern_;
  const auto first_slot_within = [&](int row) {
    const int* columns = pattern.columns().data();
    return static_cast<int>(
        std::lower_bound(columns + pattern.row_starts()[row], columns + pattern.lower_ends()[row], first) - columns);
  };
  for_each_index(end - first, [&](int index) {
    fill(first + index, blocks_);
    eliminate_row(first + index, pattern.row_starts()[first + index], first_slot_within(first + index));
  });
  for (int row = first; row < end; ++row) {
    eliminate_row(row, first_slot_within(row), pattern.lower_ends()[row]);
    divide_by_pivot(row);
  }
}

void BorderedLu::divide_by_pivot(int row) {
  if (row < pattern_->interior_count()) {
    const int pivot = pattern_->lower_ends()[row];
    const Block inverse = blocks_[pivot] = inverse_of(blocks_[pivot]);
    sign_ *= sign_of(inverse);
    for (int slot = pivot + 1, end = pattern_->row_starts()[row + 1]; slot < end; ++slot) {
      blocks_[slot] = inverse * blocks_[slot];
    }
  }
}

void BorderedLu::add_schur_complement(std::span<const int> border, View<double> sum) const {
  for (int row = 0; row < std::ssize(border); ++row) {
    const Block* blocks = &blocks_[pattern_->lower_ends()[pattern_->interior_count() + border[row]]];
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

// The steps of `backward` and `forward`, transposed and in reverse.
void BorderedLu::sensitivities(std::span<Pair> side) const {
  const Pattern& pattern = *pattern_;
  const auto spread = [&](int row, int first_slot, int end_slot) {
    for (int slot = first_slot; slot < end_slot && pattern.columns()[slot] < pattern.interior_count(); ++slot) {
      side[pattern.node_at(pattern.columns()[slot])] -= transposed(blocks_[slot]) * side[pattern.node_at(row)];
    }
  };
  for (int row = 0; row < pattern.interior_count(); ++row) {
    spread(row, pattern.lower_ends()[row] + 1, pattern.row_starts()[row + 1]);
  }
  for (int row = pattern.node_count() - 1; row >= 0; --row) {
    Pair& own = side[pattern.node_at(row)];
    own = row < pattern.interior_count() ? transposed(blocks_[pattern.lower_ends()[row]]) * own : Pair{-own.p, -own.q};
    spread(row, pattern.row_starts()[row], pattern.lower_ends()[row]);
  }
}

}  // namespace tieline::solver
