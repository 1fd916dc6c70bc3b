// The dense and the sparse product, compiled for each instruction set and chosen at run time.

#include <algorithm>

#include "solver/algebra/bordered_lu.hpp"
#include "solver/algebra/dense.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/multiply.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

/// A tile of c, `Rows` by `Vectors` vectors, summed in registers.
template <int Rows, int Vectors, typename Tag>
HWY_INLINE void add_tile(Tag tag, View<double> c, double scale, View<const double> a, View<const double> b) {
  constexpr int width = hn::MaxLanes(Tag{});
  hn::Vec<Tag> sums[Rows * Vectors];
#pragma GCC unroll 16
  for (auto& sum : sums) {
    sum = hn::Zero(tag);
  }
  for (int k = 0; k < a.columns; ++k) {
#pragma GCC unroll 16
    for (int i = 0; i < Rows * Vectors; ++i) {
      sums[i] = hn::MulAdd(hn::Set(tag, a[i / Vectors][k]), hn::LoadU(tag, b[k] + i % Vectors * width), sums[i]);
    }
  }
#pragma GCC unroll 16
  for (int i = 0; i < Rows * Vectors; ++i) {
    double* target = c[i / Vectors] + i % Vectors * width;
    hn::StoreU(hn::MulAdd(hn::Set(tag, scale), sums[i], hn::LoadU(tag, target)), tag, target);
  }
}

/// Strips of columns from `column` on, while they fit. Returns the first column left over.
template <int Vectors, typename Tag>
int add_strips(Tag tag, int column, View<double> c, double scale, View<const double> a, View<const double> b) {
  constexpr int width = Vectors * hn::MaxLanes(Tag{});
  constexpr int height = 6;
  for (; column + width <= c.columns; column += width) {
    const auto strip = b.part(0, column, b.rows, width);
    int row = 0;
    for (; row + height <= c.rows; row += height) {
      add_tile<height, Vectors>(tag, c.part(row, column, height, width), scale, a.part(row, 0, height, a.columns),
                                strip);
    }
    for (; row < c.rows; ++row) {
      add_tile<1, Vectors>(tag, c.part(row, column, 1, width), scale, a.part(row, 0, 1, a.columns), strip);
    }
  }
  return column;
}

void multiply_add(View<double> c, double scale, View<const double> a, View<const double> b) {
  constexpr int depth = 192;  // A strip of b this deep stays in the first-level cache.
  for (int k = 0; k < a.columns; k += depth) {
    const int count = std::min(depth, a.columns - k);
    const auto left = a.part(0, k, a.rows, count);
    const auto right = b.part(k, 0, count, b.columns);
    int column = add_strips<2>(hn::CappedTag<double, 8>(), 0, c, scale, left, right);
    column = add_strips<1>(hn::CappedTag<double, 8>(), column, c, scale, left, right);
    column = add_strips<1>(hn::CappedTag<double, 4>(), column, c, scale, left, right);
    column = add_strips<1>(hn::CappedTag<double, 2>(), column, c, scale, left, right);
    add_strips<1>(hn::CappedTag<double, 1>(), column, c, scale, left, right);
  }
}

void eliminate_row(const Pattern& pattern, int row, std::span<const int> slot_of, std::span<Block> blocks) {
  // A whole block is one vector, by rows. The compiler splits it where the processor's vectors are shorter.
  using Quad = double __attribute__((vector_size(sizeof(Block)), aligned(alignof(Block)), may_alias));
  const int* starts = pattern.row_starts().data();
  const int* lower_ends = pattern.lower_ends().data();
  const int* columns = pattern.columns().data();
  for (int slot = starts[row]; slot < lower_ends[row]; ++slot) {
    const Block& left = blocks[slot];
    const Quad straight{left.p_by_angle, left.p_by_angle, left.q_by_magnitude, left.q_by_magnitude};
    const Quad crossed{left.p_by_magnitude, left.p_by_magnitude, left.q_by_angle, left.q_by_angle};
    for (int above = lower_ends[columns[slot]] + 1, end = starts[columns[slot] + 1]; above < end; ++above) {
      const Quad right = reinterpret_cast<const Quad&>(blocks[above]);
      Quad& target = reinterpret_cast<Quad&>(blocks[slot_of[columns[above]]]);
      target = target - straight * right - crossed * Quad{right[2], right[3], right[0], right[1]};
    }
  }
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(multiply_add);
HWY_EXPORT(eliminate_row);

void eliminate_row(const Pattern& pattern, int row, std::span<const int> slot_of, std::span<Block> blocks) {
  HWY_DYNAMIC_DISPATCH(eliminate_row)(pattern, row, slot_of, blocks);
}

void multiply_add(View<double> c, double scale, View<const double> a, View<const double> b) {
  HWY_DYNAMIC_DISPATCH(multiply_add)(c, scale, a, b);
}

}  // namespace tieline::solver
#endif
