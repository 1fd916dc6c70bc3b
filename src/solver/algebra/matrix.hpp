#pragma once

#include <cstddef>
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

}  // namespace tieline::solver
