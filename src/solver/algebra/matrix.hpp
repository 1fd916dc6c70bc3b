#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <functional>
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
template <typename Value>
class MatrixOf {
 public:
  MatrixOf() = default;
  MatrixOf(int rows, int columns) : rows_(rows), columns_(columns), values_(static_cast<std::size_t>(rows) * columns) {}
  template <typename Other>
  explicit MatrixOf(const MatrixOf<Other>& other)
      : rows_(other.rows()), columns_(other.columns()), values_(other[0], other[rows_]) {}

  [[nodiscard]] int rows() const { return rows_; }
  [[nodiscard]] int columns() const { return columns_; }
  Value* operator[](int row) { return view()[row]; }
  const Value* operator[](int row) const { return view()[row]; }
  View<Value> view() { return {values_.data(), rows_, columns_, columns_}; }
  [[nodiscard]] View<const Value> view() const { return {values_.data(), rows_, columns_, columns_}; }

 private:
  int rows_ = 0;
  int columns_ = 0;
  std::vector<Value> values_;
};

using Matrix = MatrixOf<double>;
using SingleMatrix = MatrixOf<float>;

/// The given rows of `from`, in their order.
template <typename Value>
MatrixOf<Value> gather(const MatrixOf<Value>& from, std::span<const int> rows) {
  MatrixOf<Value> taken(static_cast<int>(rows.size()), from.columns());
  for (int row = 0; row < taken.rows(); ++row) {
    std::copy_n(from[rows[row]], from.columns(), taken[row]);
  }
  return taken;
}

/// The columns of `matrix` at `places`.
template <typename Value>
MatrixOf<Value> columns_of(const MatrixOf<Value>& matrix, std::span<const int> places) {
  MatrixOf<Value> taken(matrix.rows(), static_cast<int>(places.size()));
  for (int row = 0; row < matrix.rows(); ++row) {
    std::ranges::transform(places, taken[row], [&](int column) { return matrix[row][column]; });
  }
  return taken;
}

/// The other way.
inline void set_columns(const Matrix& from, std::span<const int> places, Matrix& to) {
  for (int row = 0; row < from.rows(); ++row) {
    for (int column = 0; column < from.columns(); ++column) {
      to[row][places[column]] = from[row][column];
    }
  }
}

/// The products of like columns.
inline std::vector<double> column_products(const Matrix& a, const Matrix& b) {
  std::vector<double> sums(a.columns());
  for (int row = 0; row < a.rows(); ++row) {
    for (int column = 0; column < a.columns(); ++column) {
      sums[column] += a[row][column] * b[row][column];
    }
  }
  return sums;
}

template <typename Value>
void scatter(const MatrixOf<Value>& from, std::span<const int> rows, MatrixOf<Value>& to) {
  for (int row = 0; row < from.rows(); ++row) {
    std::copy_n(from[row], from.columns(), to[rows[row]]);
  }
}

/// Calls `visit(entry, value)` for each entry of `matrix` and its like in a vector: for column c, that which `member`
/// gives of `items[c]`. It goes a cache line of columns at a time, since one by itself would miss in every row.
template <typename Entry, typename Items, typename Member, typename Visit>
void zip_columns(View<Entry> matrix, Items&& items, Member member, Visit visit) {
  constexpr int together = 8;
  const int columns = static_cast<int>(items.size());
  for (int first = 0; first < columns; first += together) {
    const int count = std::min(together, columns - first);
    std::array<decltype(std::invoke(member, items[0]).data()), together> values{};
    for (int index = 0; index < count; ++index) {
      values[index] = std::invoke(member, items[first + index]).data();
    }
    const int rows = static_cast<int>(std::invoke(member, items[first]).size());
    for (int row = 0; row < rows; ++row) {
      for (int index = 0; index < count; ++index) {
        visit(matrix[row][first + index], values[index][row]);
      }
    }
  }
}

/// Those vectors as the tops of the columns of a matrix, which may be wider.
template <typename Items, typename Member>
Matrix from_columns(int rows, int columns, Items&& items, Member member) {
  Matrix matrix(rows, columns);
  zip_columns(matrix.view(), items, member, [](double& entry, double value) { entry = value; });
  return matrix;
}

/// The other way.
template <typename Items, typename Member>
void to_columns(const Matrix& matrix, Items&& items, Member member) {
  for (auto& item : items) {
    std::invoke(member, item).resize(matrix.rows());
  }
  zip_columns(matrix.view(), items, member, [](double entry, double& value) { value = entry; });
}

inline bool is_finite(const Matrix& matrix) {
  return std::all_of(matrix[0], matrix[matrix.rows()], [](double value) { return std::isfinite(value); });
}

}  // namespace tieline::solver
