#pragma once

#include <vector>

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// Work on a smaller matrix is over before a spare thread would wake.
inline constexpr int least_shared_rows = 128;
/// Reading an entry from memory takes as long as so many multiplications.
inline constexpr int products_per_read = 16;

/// Some rows of a matrix, where they stand. A product reads and writes them at no more cost than neighbouring ones.
template <typename Value>
struct PickedRows {
  View<Value> whole;
  const int* picks = nullptr;  ///< Null for all.
  int rows = whole.rows;
  int columns = whole.columns;

  Value* operator[](int row) const { return whole[picks != nullptr ? picks[row] : row]; }
  [[nodiscard]] PickedRows part(int row, int column, int row_count, int column_count) const {
    return picks != nullptr ? PickedRows{whole.part(0, column, whole.rows, column_count), picks + row, row_count}
                            : PickedRows{whole.part(row, column, row_count, column_count)};
  }
};

template <typename Value>
PickedRows<Value> pick(View<Value> matrix, std::span<const int> rows) {
  return {matrix, rows.data(), static_cast<int>(rows.size())};
}

/// c += scale * a * b.
void multiply_add(PickedRows<double> c, double scale, View<const double> a, PickedRows<const double> b);
inline void multiply_add(View<double> c, double scale, View<const double> a, View<const double> b) {
  multiply_add(PickedRows<double>{c}, scale, a, PickedRows<const double>{b});
}
void multiply_add(PickedRows<float> c, float scale, View<const float> a, PickedRows<const float> b);
inline void multiply_add(View<float> c, float scale, View<const float> a, View<const float> b) {
  multiply_add(PickedRows<float>{c}, scale, a, PickedRows<const float>{b});
}

/// The lower one has a unit diagonal, which is not stored.
enum class Triangle { lower, upper };

/// Solves a small triangular system for each column of `sides`, in place.
void substitute(Triangle triangle, View<const double> factors, View<double> sides);

/// LU factors of a square matrix, with partial pivoting. A singular matrix gives solutions that are not finite.
class DenseLu {
 public:
  DenseLu() = default;
  /// Columns beyond the square are ignored.
  explicit DenseLu(Matrix matrix);

  /// Replaces each column of `sides` with its solution.
  void solve(View<double> sides) const;
  /// Of the determinant.
  [[nodiscard]] int sign() const;

 private:
  Matrix factors_;
  std::vector<int> pivots_;
};

}  // namespace tieline::solver
