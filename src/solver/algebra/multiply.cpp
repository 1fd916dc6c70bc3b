// The dense product, compiled for each instruction set and chosen at run time.

#include <algorithm>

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

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(multiply_add);

void multiply_add(View<double> c, double scale, View<const double> a, View<const double> b) {
  HWY_DYNAMIC_DISPATCH(multiply_add)(c, scale, a, b);
}

}  // namespace tieline::solver
#endif
