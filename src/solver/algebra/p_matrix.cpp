#include "solver/algebra/p_matrix.hpp"

#include "solver/algebra/quadratic_form.hpp"

namespace tieline::solver {
namespace {

constexpr int most_taken_out = 4;

double lopsidedness_of(const Matrix& matrix, int row) {
  double sum = 0;
  for (int other = 0; other < matrix.rows(); ++other) {
    const double difference = matrix[row][other] - matrix[other][row];
    sum += difference * difference / std::abs(matrix[row][row] * matrix[other][other]);
  }
  return sum;
}

/// With the identity in the pivot's row and column. A `weight` of 1 gives its Schur complement, and 0 the rest.
Matrix without(const Matrix& matrix, int pivot, double weight) {
  Matrix rest(matrix.rows(), matrix.rows());
  for (int row = 0; row < matrix.rows(); ++row) {
    const double multiple = weight * matrix[row][pivot] / matrix[pivot][pivot];
    for (int column = 0; row != pivot && column < matrix.rows(); ++column) {
      rest[row][column] = column == pivot ? 0 : matrix[row][column] - multiple * matrix[pivot][column];
    }
  }
  rest[pivot][pivot] = 1;
  return rest;
}

bool has_positive_minors(const Matrix& matrix, std::vector<int> suspects, int left) {
  if (is_positive_definite(matrix)) {
    return true;
  }
  if (suspects.empty() || left == 0) {
    return false;
  }
  const int pivot = std::ranges::max(suspects, {}, [&](int row) { return lopsidedness_of(matrix, row); });
  std::erase(suspects, pivot);
  return matrix[pivot][pivot] > 0 && has_positive_minors(without(matrix, pivot, 0), suspects, left - 1) &&
         has_positive_minors(without(matrix, pivot, 1), suspects, left - 1);
}

}  // namespace

bool is_p_matrix(const Matrix& matrix, const std::vector<int>& suspects) {
  return has_positive_minors(matrix, suspects, most_taken_out);
}

}  // namespace tieline::solver
