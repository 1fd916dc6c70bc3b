// BorderedLu's triangular solves, compiled for each instruction set and chosen at run time. Rows are short, so a pass
// costs mostly its branches and the reading of the factors, and several sides together take little longer than one.

#include <algorithm>
#include <array>

#include "solver/algebra/bordered_lu.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/sparse_solves.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// A block by rows. The compiler splits it where the processor's vectors are shorter.
using Quad = double __attribute__((vector_size(sizeof(Block)), aligned(alignof(Block)), may_alias));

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

HWY_EXPORT(solve_sides);

void BorderedLu::solve(Triangle triangle, std::span<Pair* const> sides) const {
  HWY_DYNAMIC_DISPATCH(solve_sides)(triangle, *this, sides);
}

}  // namespace tieline::solver
#endif
