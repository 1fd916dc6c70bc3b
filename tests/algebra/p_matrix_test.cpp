#include "solver/algebra/p_matrix.hpp"

#include <gtest/gtest.h>

#include <random>

#include "solver/algebra/dense.hpp"
#include "solver/algebra/quadratic_form.hpp"

namespace tieline::solver {
namespace {

bool are_all_minors_positive(const Matrix& matrix) {
  for (unsigned subset = 1; subset < 1U << matrix.rows(); ++subset) {
    std::vector<int> rows;
    for (int row = 0; row < matrix.rows(); ++row) {
      rows.insert(rows.end(), subset >> row & 1U, row);
    }
    if (DenseLu(columns_of(gather(matrix, rows), rows)).sign() < 0) {
      return false;
    }
  }
  return true;
}

TEST(PMatrix, IsExactIfEveryRowIsASuspectAndNeverClaimsTooMuch) {
  std::mt19937 random(1);
  int not_definite = 0;
  for (int draw = 0; draw < 4000; ++draw) {
    const int size = 4 + draw % 2;
    Matrix matrix(size, size);
    for (int row = 0; row < size; ++row) {
      for (int column = 0; column < size; ++column) {
        matrix[row][column] =
            (static_cast<double>(random()) * 0x1p-31 - 1 + (row == column ? 0.9 : 0)) * (1 + row * row);
      }
    }
    const bool is_p = are_all_minors_positive(matrix);
    const bool is_shown = is_p_matrix(matrix, {0, 1, 2, 3});
    ASSERT_EQ(is_shown, is_p);
    ASSERT_TRUE(is_p || !is_p_matrix(matrix, {2}));
    not_definite += is_p && !is_positive_definite(matrix) ? 1 : 0;
  }
  EXPECT_GT(not_definite, 100);
}

}  // namespace
}  // namespace tieline::solver
