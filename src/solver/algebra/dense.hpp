#pragma once

#include <vector>

#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// Work on a smaller matrix is over before a spare thread would wake.
inline constexpr int least_shared_rows = 128;

/// c += scale * a * b.
void multiply_add(View<double> c, double scale, View<const double> a, View<const double> b);

/// The lower one has a unit diagonal, which is not stored.
enum class Triangle { lower, upper };

/// Solves a small triangular system for each column of `sides`, in place.
void substitute(Triangle triangle, View<const double> factors, View<double> sides);

/// LU factors of a square matrix, with partial pivoting. A singular matrix gives solutions that are not finite.
class DenseLu {
 public:
  DenseLu() = default;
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
