#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <vector>

namespace tieline::solver {

/// Part of a row-major matrix.
template <typename Value>
struct View {
  Value* data = nullptr;
  int rows = 0;
  int columns = 0;
  std::ptrdiff_t stride = 0;

  Value* operator[](int row) const { return data + row * stride; }
  [[nodiscard]] View part(int row, int column, int row_count, int column_count) const {
    return {data + row * stride + column, row_count, column_count, stride};
  }
  operator View<const Value>() const { return {data, rows, columns, stride}; }
};

/// A dense row-major matrix, zero at first.
class Matrix {
 public:
  Matrix() = default;
  Matrix(int rows, int columns) : rows_(rows), columns_(columns), values_(static_cast<std::size_t>(rows) * columns) {}

  [[nodiscard]] int rows() const { return rows_; }
  [[nodiscard]] int columns() const { return columns_; }
  double* operator[](int row) { return view()[row]; }
  const double* operator[](int row) const { return view()[row]; }
  View<double> view() { return {values_.data(), rows_, columns_, columns_}; }
  [[nodiscard]] View<const double> view() const { return {values_.data(), rows_, columns_, columns_}; }

 private:
  int rows_ = 0;
  int columns_ = 0;
  std::vector<double> values_;
};

/// The given rows of `from`, in their order.
inline Matrix gather(const Matrix& from, std::span<const int> rows) {
  Matrix taken(static_cast<int>(rows.size()), from.columns());
  for (int row = 0; row < taken.rows(); ++row) {
    std::copy_n(from[rows[row]], from.columns(), taken[row]);
  }
  return taken;
}

inline void scatter(const Matrix& from, std::span<const int> rows, Matrix& to) {
  for (int row = 0; row < from.rows(); ++row) {
    std::copy_n(from[row], from.columns(), to[rows[row]]);
  }
}

/// Calls `visit(entry, value)` for each entry of `matrix` and its like in the vector `column(c)`. It goes a cache line
/// of columns at a time, since one column by itself would miss the cache in every row.
template <typename Entry, typename Column, typename Visit>
void zip_columns(View<Entry> matrix, Column column, Visit visit) {
  constexpr int together = 8;
  for (int first = 0; first < matrix.columns; first += together) {
    const int count = std::min(together, matrix.columns - first);
    std::array<decltype(column(0).data()), together> values{};
    for (int index = 0; index < count; ++index) {
      values[index] = column(first + index).data();
    }
    for (int row = 0; row < matrix.rows; ++row) {
      for (int index = 0; index < count; ++index) {
        visit(matrix[row][first + index], values[index][row]);
      }
    }
  }
}

/// The matrix whose columns are the vectors `column(c)`.
template <typename Column>
Matrix from_columns(int rows, int columns, Column column) {
  Matrix matrix(rows, columns);
  zip_columns(matrix.view(), column, [](double& entry, double value) { entry = value; });
  return matrix;
}

}  // namespace tieline::solver
