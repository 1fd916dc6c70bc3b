// The inner loops of BorderedLu, compiled for each instruction set and chosen at run time.

#include <algorithm>
#include <array>

#include "base/lasting.hpp"
#include "solver/algebra/bordered_lu.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/sparse_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// A block by rows. The compiler splits it where the processor's vectors are shorter.
using Quad = double __attribute__((vector_size(sizeof(Block)), aligned(alignof(Block)), may_alias));

using Duo = double __attribute__((vector_size(sizeof(Pair)), aligned(alignof(Pair)), may_alias));

constexpr int blocks_ahead = 64;

HWY_INLINE Duo row_sums(const Quad& quad) {
  return __builtin_shufflevector(quad, quad, 0, 2) + __builtin_shufflevector(quad, quad, 1, 3);
}

/// Takes `Count` rows out of the row whose multipliers for them start at `slot`. They are a supernode: each has the
/// later ones' columns and no other, so one search and one store serve them all.
template <int Count>
HWY_INLINE void eliminate(const Pattern& pattern, int slot, const int* slot_of, Quad* blocks) {
  const int* columns = pattern.columns().data();
  const int first = columns[slot];
  const Pattern::Row* rows = pattern.rows().data() + first;
  const int shared_start = rows[Count - 1].upper;
  const int shared_count = rows[Count - 1].end - shared_start;
  Quad straight[Count];
  Quad crossed[Count];
  const Quad* shared[Count];
#pragma GCC unroll 4
  for (int row = 0; row < Count; ++row) {
    const Quad left = blocks[slot + row];
    straight[row] = Quad{left[0], left[0], left[3], left[3]};
    crossed[row] = Quad{left[2], left[2], left[1], left[1]};
    shared[row] = blocks + rows[row].end - shared_count;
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

void eliminate_row(const Pattern& pattern, int row, int first_slot, int end_slot, Block* blocks) {
  thread_local LastingVector<int> slots_by_column;
  slots_by_column.resize(std::max<std::size_t>(slots_by_column.size(), pattern.node_count()));
  const std::span slot_of(slots_by_column);
  const int* columns = pattern.columns().data();
  const Pattern::Row slots = pattern.rows()[row];
  for (int slot = first_slot; slot < slots.pivot; ++slot) {
    slot_of[columns[slot]] = slot;
  }
  slot_of[row] = slots.pivot;
  for (int slot = slots.upper; slot < slots.end; ++slot) {
    slot_of[columns[slot]] = slot;
  }
  auto* quads = reinterpret_cast<Quad*>(blocks);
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

/// Rows are short, so a pass costs mostly the reading of the factors, and several sides together take little longer
/// than one.
template <int Count>
void solve_rows(Triangle triangle, const Pattern& pattern, const Block* given_blocks, Pair* const* given) {
  std::array<Pair*, Count> sides{};
  std::copy_n(given, Count, sides.begin());
  const auto* blocks = reinterpret_cast<const Quad*>(given_blocks);
  const Node* nodes = pattern.column_nodes().data();
  int slot = 0;
  const auto subtract = [&]<bool HasPivot>(std::span<const Pattern::Visit> visits) HWY_ATTR {
    for (const auto [node, length] : visits) {
      Quad sums[Count] = {};
      __builtin_prefetch(blocks + slot + blocks_ahead);
      for (const int end = slot + length; slot < end; ++slot) {
#pragma GCC unroll 4
        for (int side = 0; side < Count; ++side) {
          const Duo known = reinterpret_cast<const Duo&>(sides[side][nodes[slot]]);
          sums[side] += blocks[slot] * Quad{known[0], known[1], known[0], known[1]};
        }
      }
#pragma GCC unroll 4
      for (int side = 0; side < Count; ++side) {
        Duo& own = reinterpret_cast<Duo&>(sides[side][node]);
        const Duo rest = own - row_sums(sums[side]);
        own = HasPivot ? row_sums(blocks[slot] * Quad{rest[0], rest[1], rest[0], rest[1]}) : rest;
      }
      slot += HasPivot ? 1 : 0;
    }
  };
  const std::span visits = pattern.visits(triangle);
  if (triangle == Triangle::lower) {
    subtract.template operator()<true>(visits.first(pattern.interior_count()));
    subtract.template operator()<false>(visits.subspan(pattern.interior_count()));
  } else if (!visits.empty()) {
    slot = pattern.rows()[pattern.position_of(visits.front().node)].upper;
    subtract.template operator()<false>(visits);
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
    HWY_DYNAMIC_DISPATCH(eliminate_row)(*pattern_, row, first_slot, end_slot, blocks_.get());
  }
}

void BorderedLu::solve(Triangle triangle, std::span<Pair* const> sides) const {
  HWY_DYNAMIC_DISPATCH(solve_sides)(triangle, *this, sides);
}

}  // namespace tieline::solver
#endif
