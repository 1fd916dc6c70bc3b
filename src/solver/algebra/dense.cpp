// Each routine halves its problem, so that nearly all the arithmetic is in `multiply_add`.

#include "solver/algebra/dense.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/column_product.hpp"
#include "solver/algebra/wide_loops.hpp"

namespace tieline::solver {
namespace {

/// About half, on a boundary that keeps the products' strips whole.
int half_of(int size) {
  constexpr int strip = 16;
  return size > 2 * strip ? size / 2 / strip * strip : size / 2;
}

/// Below this size a product costs more to call than to do.
constexpr int small = 8;

double dot(const double* a, const double* b, int count) {
  return std::transform_reduce(a, a + count, b, 0.0);
}

/// sides = L^-1 sides, where L has a unit diagonal.
void solve_lower(View<const double> factors, View<double> sides) {
  if (sides.rows <= small) {
    substitute(Triangle::lower, factors, sides);
    return;
  }
  const int head = half_of(sides.rows);
  const int tail = sides.rows - head;
  const auto top = sides.part(0, 0, head, sides.columns);
  const auto bottom = sides.part(head, 0, tail, sides.columns);
  solve_lower(factors, top);
  multiply_add(bottom, -1, factors.part(head, 0, tail, head), top);
  solve_lower(factors.part(head, head, tail, tail), bottom);
}

/// sides = U^-1 sides.
void solve_upper(View<const double> factors, View<double> sides) {
  if (sides.rows <= small) {
    substitute(Triangle::upper, factors, sides);
    return;
  }
  const int head = half_of(sides.rows);
  const int tail = sides.rows - head;
  const auto top = sides.part(0, 0, head, sides.columns);
  const auto bottom = sides.part(head, 0, tail, sides.columns);
  solve_upper(factors.part(head, head, tail, tail), bottom);
  multiply_add(top, -1, factors.part(0, head, head, tail), bottom);
  solve_upper(factors, top);
}

void solve_column(View<const double> factors, double* side) {
  const int size = factors.rows;
  for (int first = 0; first < size; first += small) {
    const int end = std::min(first + small, size);
    add_product(side + first, -1, factors.part(first, 0, end - first, first), side);
    for (int row = first + 1; row < end; ++row) {
      side[row] -= dot(factors[row] + first, side + first, row - first);
    }
  }
  for (int end = size; end > 0; end -= small) {
    const int first = std::max(end - small, 0);
    add_product(side + first, -1, factors.part(first, end, end - first, size - end), side + end);
    for (int row = end - 1; row >= first; --row) {
      side[row] = (side[row] - dot(factors[row] + row + 1, side + row + 1, end - row - 1)) / factors[row][row];
    }
  }
}

void swap_rows(View<double> matrix, int first, int second) {
  if (first != second) {
    std::swap_ranges(matrix[first], matrix[first] + matrix.columns, matrix[second]);
  }
}

/// A few columns are factored in a copy that has each in one piece, since the matrix would miss the cache in every row.
void factor_panel(View<double> matrix, int first, int count, std::vector<int>& pivots) {
  const int height = matrix.rows - first;
  Matrix columns(count, height);
  for (int row = 0; row < height; ++row) {
    for (int column = 0; column < count; ++column) {
      columns[column][row] = matrix[first + row][first + column];
    }
  }
  for (int column = 0; column < count; ++column) {
    double* entries = columns[column];
    int best = column;
    double largest = std::abs(entries[column]);
    for (int row = column + 1; row < height; ++row) {
      if (std::abs(entries[row]) > largest) {
        largest = std::abs(entries[row]);
        best = row;
      }
    }
    pivots[first + column] = first + best;
    swap_rows(matrix, first + column, first + best);
    for (int each = 0; each < count; ++each) {
      std::swap(columns[each][column], columns[each][best]);
    }
    const std::span below(entries + column + 1, entries + height);
    std::ranges::transform(below, below.begin(), [scale = 1 / entries[column]](double entry) { return entry * scale; });
    for (int later = column + 1; later < count; ++later) {
      double* rest = columns[later] + column + 1;
      std::transform(below.begin(), below.end(), rest, rest,
                     [top = rest[-1]](double multiplier, double entry) { return entry - multiplier * top; });
    }
  }
  for (int row = 0; row < height; ++row) {
    for (int column = 0; column < count; ++column) {
      matrix[first + row][first + column] = columns[column][row];
    }
  }
}

/// Factors `count` columns from `first` on, which have had the updates of all earlier columns.
void factor_columns(View<double> matrix, int first, int count, std::vector<int>& pivots) {
  if (count <= small) {
    run_wide([&] { factor_panel(matrix, first, count, pivots); });
    return;
  }
  const int head = half_of(count);
  const int middle = first + head;
  const int below = matrix.rows - middle;
  const auto corner = matrix.part(first, middle, head, count - head);
  factor_columns(matrix, first, head, pivots);
  solve_lower(matrix.part(first, first, head, head), corner);
  multiply_add(matrix.part(middle, middle, below, count - head), -1, matrix.part(middle, first, below, head), corner);
  factor_columns(matrix, middle, count - head, pivots);
}

}  // namespace

DenseLu::DenseLu(Matrix matrix) : factors_(std::move(matrix)), pivots_(factors_.rows()) {
  check(factors_.rows() <= factors_.columns(), "the matrix holds a square");
  if (factors_.rows() > 0) {
    factor_columns(factors_.view(), 0, factors_.rows(), pivots_);
  }
}

int DenseLu::sign() const {
  int sign = 1;
  for (int row = 0; row < factors_.rows(); ++row) {
    sign *= (factors_[row][row] < 0) == (pivots_[row] != row) ? 1 : -1;
  }
  return sign;
}

void DenseLu::solve(View<double> sides) const {
  check(sides.rows == factors_.rows(), "the sides fit the matrix");
  for (int row = 0; row < sides.rows; ++row) {
    swap_rows(sides, row, pivots_[row]);
  }
  if (sides.stride > 1) {
    constexpr int shared_columns = 128;
    for_each_block(sides.columns, sides.rows < least_shared_rows ? static_cast<int>(sides.stride) : shared_columns,
                   [&](int first, int columns) {
                     solve_lower(factors_.view(), sides.part(0, first, sides.rows, columns));
                     solve_upper(factors_.view(), sides.part(0, first, sides.rows, columns));
                   });
    return;
  }
  solve_column(factors_.view(), sides.data);
}

}  // namespace tieline::solver
