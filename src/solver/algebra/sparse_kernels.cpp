// The inner loops of BorderedLu, compiled for each instruction set and chosen at run time.

#include <algorithm>
#include <array>
#include <vector>

#include "solver/algebra/bordered_lu.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/sparse_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// A block by rows. The compiler splits it where the processor's vectors are shorter.
using Quad = double __attribute__((vector_size(sizeof(Block)), aligned(alignof(Block)), may_alias));

/// Takes `Count` rows out of the row whose multipliers for them start at `slot`. They are a supernode: each has the
/// later ones' columns and no other, so one search and one store serve them all.
template <int Count>
HWY_INLINE void eliminate(const Pattern& pattern, int slot, const int* slot_of, Quad* blocks) {
  const int* columns = pattern.columns().data();
  const int first = columns[slot];
  const int* ends = pattern.row_starts().data() + first + 1;
  const int shared_start = pattern.lower_ends()[first + Count - 1] + 1;
  const int shared_count = ends[Count - 1] - shared_start;
  Quad straight[Count];
  Quad crossed[Count];
  const Quad* shared[Count];
#pragma GCC unroll 4
  for (int row = 0; row < Count; ++row) {
    const Quad left = blocks[slot + row];
    straight[row] = Quad{left[0], left[0], left[3], left[3]};
    crossed[row] = Quad{left[2], left[2], left[1], left[1]};
    shared[row] = blocks + ends[row] - shared_count;
#pragma GCC unroll 4
    for (int later = row + 1; later < Count; ++later) {
      const Quad right = shared[row][later - Count];
      const Quad other = crossed[row] * right;
      blocks[slot + later] -= straight[row] * right + Quad{other[2], other[3], other[0], other[1]};
    }
  }
  for (int place = 0; place < shared_count; ++place) {
    Quad& target = blocks[slot_of[columns[shared_start + place]]];
    Quad sum = straight[0] * shared[0][place];
    Quad other = crossed[0] * shared[0][place];
#pragma GCC unroll 4
    for (int row = 1; row < Count; ++row) {
      sum += straight[row] * shared[row][place];
      other += crossed[row] * shared[row][place];
    }
    target -= sum + Quad{other[2], other[3], other[0], other[1]};
  }
}

void eliminate_row(const Pattern& pattern, int row, int first_slot, int end_slot, std::span<Block> blocks) {
  thread_local std::vector<int> slots_by_column;
  slots_by_column.resize(std::max<std::size_t>(slots_by_column.size(), pattern.node_count()));
  const std::span slot_of(slots_by_column);
  const int* columns = pattern.columns().data();
  for (int slot = first_slot, end = pattern.row_starts()[row + 1]; slot < end; ++slot) {
    slot_of[columns[slot]] = slot;
  }
  auto* quads = reinterpret_cast<Quad*>(blocks.data());
  for (int slot = first_slot; slot < end_slot;) {
    const int count = std::min({pattern.supernode_ends()[columns[slot]] - columns[slot], end_slot - slot, 4});
    if (count == 1) {
      eliminate<1>(pattern, slot, slot_of.data(), quads);
    } else if (count == 2) {
      eliminate<2>(pattern, slot, slot_of.data(), quads);
    } else if (count == 3) {
      eliminate<3>(pattern, slot, slot_of.data(), quads);
    } else {
      eliminate<4>(pattern, slot, slot_of.data(), quads);
    }
    slot += count;
  }
}

/// Rows are short, so a pass costs mostly its branches and the reading of the factors, and several sides together take
/// little longer than one.
template <int Count>
void solve_rows(Triangle triangle, const Pattern& pattern, const Block* blocks, Pair* const* given) {
  std::array<Pair*, Count> sides{};
  std::copy_n(given, Count, sides.begin());
  const int* starts = pattern.row_starts().data();
  const int* lower_ends = pattern.lower_ends().data();
  const Node* nodes = pattern.column_nodes().data();
  const int interior_count = pattern.interior_count();
  const auto subtract = [&](int row, int first_slot, int end_slot, const Block* scale) HWY_ATTR {
    Quad sums[Count] = {};
    for (int slot = first_slot; slot < end_slot; ++slot) {
#pragma GCC unroll 4
      for (int side = 0; side < Count; ++side) {
        const Pair known = sides[side][nodes[slot]];
        sums[side] += reinterpret_cast<const Quad&>(blocks[slot]) * Quad{known.p, known.q, known.p, known.q};
      }
    }
    const Node node = pattern.node_at(row);
#pragma GCC unroll 4
    for (int side = 0; side < Count; ++side) {
      Pair& own = sides[side][node];
      const double p = own.p - (sums[side][0] + sums[side][1]);
      const double q = own.q - (sums[side][2] + sums[side][3]);
      own = scale == nullptr ? Pair{p, q}
                             : Pair{scale->p_by_angle * p + scale->p_by_magnitude * q,
                                    scale->q_by_angle * p + scale->q_by_magnitude * q};
    }
  };
  if (triangle == Triangle::lower) {
    for (int row = 0; row < pattern.node_count(); ++row) {
      subtract(row, starts[row], lower_ends[row], row < interior_count ? &blocks[lower_ends[row]] : nullptr);
    }
  } else {
    for (int row = interior_count - 1; row >= 0; --row) {
      subtract(row, lower_ends[row] + 1, starts[row + 1], nullptr);
    }
  }
}

void solve_sides(Triangle triangle, const BorderedLu& factors, std::span<Pair* const> sides) {
  constexpr std::array by_count{&solve_rows<1>, &solve_rows<2>, &solve_rows<3>};
  by_count.at(sides.size() - 1)(triangle, factors.pattern(), factors.blocks().data(), sides.data());
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(eliminate_row);
HWY_EXPORT(solve_sides);

void BorderedLu::eliminate_row(int row, int first_slot, int end_slot) {
  if (first_slot < end_slot) {
    HWY_DYNAMIC_DISPATCH(eliminate_row)(*pattern_, row, first_slot, end_slot, blocks_);
  }
}

void BorderedLu::solve(Triangle triangle, std::span<Pair* const> sides) const {
  HWY_DYNAMIC_DISPATCH(solve_sides)(triangle, *this, sides);
}

}  // namespace tieline::solver
#endif
