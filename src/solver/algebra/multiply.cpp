// The innermost loops of the dense solves, compiled for each instruction set and chosen at run time.

#include <algorithm>

#include "base/spare_threads.hpp"
#include "solver/algebra/column_product.hpp"
#include "solver/algebra/dense.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/multiply.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <typename Value>
struct Products {
  static constexpr int line = 64 / sizeof(Value);
  using Tag = hn::CappedTag<Value, line>;
  static constexpr int lanes = hn::MaxLanes(Tag{});
  /// A part of a vector is read or written as fast as a whole one, and nothing beyond it is touched.
  static constexpr bool has_masks = lanes == line && HWY_MEM_OPS_MIGHT_FAULT == 0;
  /// A tile's sums and a row of its strip fill the registers. With six rows of the widest vectors, GCC spills some.
  static constexpr int tile_rows = lanes == line ? 5 : 6;
  static constexpr int most_vectors = lanes == line ? 4 : 2;
  /// A strip this deep stays in the first-level cache.
  static constexpr int strip_depth = 96;
  /// With a narrow b, reading a is all the work, and memory gives whole rows fastest.
  static constexpr int narrow_depth = 1024;
  static constexpr int narrow_vectors = 2;
  /// A b is turned if it has at most so many columns, and a vector of rows for each: lanes must be summed in the end.
  static constexpr int most_turned_columns = std::min(4, lanes);
  static constexpr int turned_stride = narrow_depth + line;
  /// With a low a, the same holds for b. The processor follows this many of its rows at once.
  static constexpr int shallow_depth = 16;

  /// c += scale * a * strip, for a tile of c that is `Rows` high and at most `Vectors` wide. Meanwhile it fetches the
  /// eight rows from `next` on, if that is given: they are too short for the processor to see them coming.
  template <int Rows, int Vectors>
  HWY_INLINE static void add_tile(PickedRows<Value> c, Value scale, View<const Value> a, const Value* strip,
                                  const Value* next) {
    hn::Vec<Tag> sums[Rows * Vectors];
#pragma GCC unroll 32
    for (auto& sum : sums) {
      sum = hn::Zero(Tag{});
    }
    for (unsigned k = 0; k < a.columns; ++k, strip += Vectors * lanes) {
      if (next != nullptr) {
        __builtin_prefetch(next + k % 8 * a.stride + k / 8 * 8);
      }
#pragma GCC unroll 32
      for (int i = 0; i < Rows * Vectors; ++i) {
        sums[i] = hn::MulAdd(hn::Set(Tag{}, a[i / Vectors][k]), hn::Load(Tag{}, strip + i % Vectors * lanes), sums[i]);
      }
    }
    const int spare = Vectors * lanes - c.columns;
#pragma GCC unroll 32
    for (int i = 0; i < Rows * Vectors; ++i) {
      Value* target = c[i / Vectors] + i % Vectors * lanes;
      if (i % Vectors < Vectors - 1 || spare == 0) {
        hn::StoreU(hn::MulAdd(hn::Set(Tag{}, scale), sums[i], hn::LoadU(Tag{}, target)), Tag{}, target);
      } else if constexpr (has_masks) {
        const auto inside = hn::FirstN(Tag{}, lanes - spare);
        hn::BlendedStore(hn::MulAdd(hn::Set(Tag{}, scale), sums[i], hn::MaskedLoad(inside, Tag{}, target)), inside,
                         Tag{}, target);
      } else {
        HWY_ALIGN Value last[lanes];
        hn::Store(sums[i], Tag{}, last);
        for (int lane = 0; lane < lanes - spare; ++lane) {
          target[lane] += scale * last[lane];
        }
      }
    }
  }

  /// For a b that is at most `Vectors` wide and `Depth` deep. Its copy is whole vectors, side by side.
  template <int Vectors, int Depth>
  static void add_strip(PickedRows<Value> c, Value scale, View<const Value> a, PickedRows<const Value> b) {
    if constexpr (Vectors > 1) {
      if (b.columns <= (Vectors - 1) * lanes) {
        add_strip<Vectors - 1, Depth>(c, scale, a, b);
        return;
      }
    }
    constexpr int width = Vectors * lanes;
    HWY_ALIGN Value strip[Depth * width];
    for (int k = 0; k < b.rows; ++k) {
      if (b.columns == width) {
        hwy::CopyBytes<sizeof(Value) * width>(b[k], strip + k * width);
      } else if constexpr (has_masks) {
#pragma GCC unroll 4
        for (int first = 0; first < width; first += lanes) {
          hn::Store(hn::MaskedLoad(hn::FirstN(Tag{}, std::min(lanes, b.columns - first)), Tag{}, b[k] + first), Tag{},
                    strip + k * width + first);
        }
      } else {
        hn::Store(hn::Zero(Tag{}), Tag{}, strip + (k + 1) * width - lanes);
        std::copy_n(b[k], b.columns, strip + k * width);
      }
    }
    // Fewer than eight sums would wait for each other.
    constexpr int rows = Vectors == 1 ? 8 : tile_rows;
    int row = 0;
    for (; row + rows <= c.rows; row += rows) {
      const Value* next = row + rows + 8 <= a.rows ? a[row + rows] : nullptr;
      add_tile<rows, Vectors>(c.part(row, 0, rows, c.columns), scale, a.part(row, 0, rows, a.columns), strip, next);
    }
    for (; row + 2 <= c.rows; row += 2) {
      add_tile<2, Vectors>(c.part(row, 0, 2, c.columns), scale, a.part(row, 0, 2, a.columns), strip, nullptr);
    }
    if (row < c.rows) {
      add_tile<1, Vectors>(c.part(row, 0, 1, c.columns), scale, a.part(row, 0, 1, a.columns), strip, nullptr);
    }
  }

  template <int Vectors, int Depth>
  static void add_strips(PickedRows<Value> c, Value scale, View<const Value> a, PickedRows<const Value> b) {
    for (int k = 0; k < a.columns; k += Depth) {
      const int depth = std::min(Depth, a.columns - k);
      for (int column = 0; column < c.columns; column += Vectors * lanes) {
        const int width = std::min(Vectors * lanes, c.columns - column);
        add_strip<Vectors, Depth>(c.part(0, column, c.rows, width), scale, a.part(0, k, a.rows, depth),
                                  b.part(k, column, depth, width));
      }
    }
  }

  /// c += scale * a * b for `Rows` rows, where `turned` has b's columns `turned_stride` apart. The last vector of a row
  /// ends with it, and so overlaps the one before. Meanwhile it fetches what lies so many entries `ahead`.
  template <int Rows, int Columns>
  HWY_INLINE static void add_dots(PickedRows<Value> c, Value scale, View<const Value> a, const Value* turned,
                                  std::ptrdiff_t ahead) {
    hn::Vec<Tag> sums[Rows * Columns];
#pragma GCC unroll 32
    for (auto& sum : sums) {
      sum = hn::Zero(Tag{});
    }
    for (int k = 0; k < a.columns; k += lanes) {
      const int first = std::min(k, a.columns - lanes);
#pragma GCC unroll 8
      for (int row = 0; row < Rows; ++row) {
        __builtin_prefetch(a[row] + ahead + first);
        const auto entries = hn::LoadU(Tag{}, a[row] + first);
#pragma GCC unroll 4
        for (int column = 0; column < Columns; ++column) {
          auto& sum = sums[row * Columns + column];
          sum = hn::MulAdd(entries, hn::Load(Tag{}, turned + column * turned_stride + k), sum);
        }
      }
    }
#pragma GCC unroll 32
    for (int i = 0; i < Rows * Columns; ++i) {
      c[i / Columns][i % Columns] += scale * hn::GetLane(hn::SumOfLanes(Tag{}, sums[i]));
    }
  }

  /// For a b of at most `Columns`, which would leave most of a strip's lanes empty. The vectors run along a's rows.
  template <int Columns>
  static void add_turned(PickedRows<Value> c, Value scale, View<const Value> a, PickedRows<const Value> b) {
    if constexpr (Columns > 1) {
      if (b.columns < Columns) {
        add_turned<Columns - 1>(c, scale, a, b);
        return;
      }
    }
    HWY_ALIGN Value turned[Columns * turned_stride];
    const int last = (b.rows - 1) / lanes * lanes;
    const int overlap = last + lanes - b.rows;
    for (int column = 0; column < Columns; ++column) {
      hn::Store(hn::Zero(Tag{}), Tag{}, turned + column * turned_stride + last);
    }
    for (int k = 0; k < b.rows; ++k) {
#pragma GCC unroll 4
      for (int column = 0; column < Columns; ++column) {
        turned[column * turned_stride + (k < last ? k : k + overlap)] = b[k][column];
      }
    }
    constexpr int rows = std::min(8, (lanes == line ? 16 : 8) / Columns);
    int row = 0;
    for (; row + rows <= c.rows; row += rows) {
      add_dots<rows, Columns>(c.part(row, 0, rows, Columns), scale, a.part(row, 0, rows, a.columns), turned,
                              row + 2 * rows <= c.rows ? rows * a.stride : 0);
    }
    for (; row < c.rows; ++row) {
      add_dots<1, Columns>(c.part(row, 0, 1, Columns), scale, a.part(row, 0, 1, a.columns), turned, 0);
    }
  }

  static void add(PickedRows<Value> c, Value scale, View<const Value> a, PickedRows<const Value> b) {
    if (c.columns > 0 && c.columns <= most_turned_columns && a.columns >= lanes * c.columns) {
      // Equal parts, so that the last is long enough too.
      for (int k = 0, left = (a.columns - 1) / narrow_depth + 1; left > 0; --left) {
        const int depth = (a.columns - k) / left;
        add_turned<most_turned_columns>(c, scale, a.part(0, k, a.rows, depth), b.part(k, 0, depth, b.columns));
        k += depth;
      }
    } else if (c.columns <= narrow_vectors * lanes) {
      add_strips<narrow_vectors, narrow_depth>(c, scale, a, b);
    } else if (c.rows <= 2 * tile_rows) {
      add_strips<most_vectors, shallow_depth>(c, scale, a, b);
    } else {
      add_strips<most_vectors, strip_depth>(c, scale, a, b);
    }
  }
};

void add_doubles(PickedRows<double> c, double scale, View<const double> a, PickedRows<const double> b) {
  Products<double>::add(c, scale, a, b);
}

void add_floats(PickedRows<float> c, float scale, View<const float> a, PickedRows<const float> b) {
  Products<float>::add(c, scale, a, b);
}

/// Several rows at once, since memory then fetches them side by side.
template <int Rows>
HWY_INLINE void add_row_products(double* y, double scale, View<const double> a, const double* x) {
  using Tag = Products<double>::Tag;
  constexpr int lanes = Products<double>::lanes;
  hn::Vec<Tag> sums[Rows];
#pragma GCC unroll 8
  for (auto& sum : sums) {
    sum = hn::Zero(Tag{});
  }
  const int whole = a.columns / lanes * lanes;
  for (int column = 0; column < whole; column += lanes) {
#pragma GCC unroll 8
    for (int row = 0; row < Rows; ++row) {
      sums[row] = hn::MulAdd(hn::LoadU(Tag{}, a[row] + column), hn::LoadU(Tag{}, x + column), sums[row]);
    }
  }
#pragma GCC unroll 8
  for (int row = 0; row < Rows; ++row) {
    double sum = hn::GetLane(hn::SumOfLanes(Tag{}, sums[row]));
    for (int column = whole; column < a.columns; ++column) {
      sum += a[row][column] * x[column];
    }
    y[row] += scale * sum;
  }
}

void add_product(double* y, double scale, View<const double> a, const double* x) {
  constexpr int together = 8;
  int row = 0;
  for (; row + together <= a.rows; row += together) {
    add_row_products<together>(y + row, scale, a.part(row, 0, together, a.columns), x);
  }
  for (; row < a.rows; ++row) {
    add_row_products<1>(y + row, scale, a.part(row, 0, 1, a.columns), x);
  }
}

/// Strips of columns from `column` on, while they fit. Gives the first column left over.
template <int Width>
HWY_INLINE int substitute_strips(int column, Triangle triangle, View<const double> factors, View<double> sides) {
  const hn::CappedTag<double, Width> tag;
  constexpr int width = hn::MaxLanes(tag);
  const int end = column + (sides.columns - column) / width * width;
  const bool upper = triangle == Triangle::upper;
  for (int done = 0; done < sides.rows; ++done) {
    const int row = upper ? sides.rows - 1 - done : done;
    const int first_known = upper ? row + 1 : 0;
    const auto scale = hn::Set(tag, upper ? 1 / factors[row][row] : 1);
    for (int first = column; first < end; first += width) {
      auto sum = hn::LoadU(tag, sides[row] + first);
      for (int known = first_known; known < first_known + done; ++known) {
        sum = hn::NegMulAdd(hn::Set(tag, factors[row][known]), hn::LoadU(tag, sides[known] + first), sum);
      }
      hn::StoreU(hn::Mul(sum, scale), tag, sides[row] + first);
    }
  }
  return end;
}

void substitute(Triangle triangle, View<const double> factors, View<double> sides) {
  substitute_strips<1>(substitute_strips<Products<double>::lanes>(0, triangle, factors, sides), triangle, factors,
                       sides);
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(add_doubles);
HWY_EXPORT(add_floats);
HWY_EXPORT(add_product);
HWY_EXPORT(substitute);

void add_product(double* y, double scale, View<const double> a, const double* x) {
  HWY_DYNAMIC_DISPATCH(add_product)(y, scale, a, x);
}

void substitute(Triangle triangle, View<const double> factors, View<double> sides) {
  HWY_DYNAMIC_DISPATCH(substitute)(triangle, factors, sides);
}

namespace {

template <typename Value>
void add_in_blocks(auto add, PickedRows<Value> c, Value scale, View<const Value> a, PickedRows<const Value> b) {
  // A block of rows stays in the second-level cache while the strips pass.
  constexpr int block_rows = 192;
  constexpr double least_shared_products = 2e6;
  if (c.rows <= block_rows ||
      double{block_rows} * a.columns * std::max(c.columns, products_per_read) < least_shared_products) {
    add(c, scale, a, b);
    return;
  }
  for_each_block(c.rows, block_rows, [&](int first, int rows) {
    add(c.part(first, 0, rows, c.columns), scale, a.part(first, 0, rows, a.columns), b);
  });
}

}  // namespace

void multiply_add(PickedRows<double> c, double scale, View<const double> a, PickedRows<const double> b) {
  add_in_blocks(&HWY_DYNAMIC_DISPATCH(add_doubles), c, scale, a, b);
}

void multiply_add(PickedRows<float> c, float scale, View<const float> a, PickedRows<const float> b) {
  add_in_blocks(&HWY_DYNAMIC_DISPATCH(add_floats), c, scale, a, b);
}

}  // namespace tieline::solver
#endif
