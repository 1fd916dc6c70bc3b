#include "solver/algebra/quadratic_form.hpp"

#include <Eigen/Cholesky>
#include <Eigen/QR>

namespace tieline::solver {
namespace {

using RowMajor = Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

Eigen::MatrixXd copy_of(const Matrix& matrix) {
  return Eigen::Map<const RowMajor>(matrix[0], matrix.rows(), matrix.columns());
}

Eigen::MatrixXd symmetric_part(const Matrix& matrix) {
  const Eigen::MatrixXd whole = copy_of(matrix);
  return (whole + whole.transpose()) / 2;
}

/// At most as many rows as columns, with the same products of columns.
Eigen::MatrixXd compressed(const Eigen::MatrixXd& rows) {
  if (rows.size() == 0) {
    return {0, rows.cols()};
  }
  const Eigen::ColPivHouseholderQR<Eigen::MatrixXd> factors(rows);
  const Eigen::MatrixXd triangle =
      factors.matrixR().topRows(std::min(rows.rows(), rows.cols())).triangularView<Eigen::Upper>();
  return triangle * factors.colsPermutation().transpose();
}

}  // namespace

bool is_positive_definite(const Matrix& matrix) {
  return is_finite(matrix) && Eigen::LLT<Eigen::MatrixXd>(symmetric_part(matrix)).info() == Eigen::Success;
}

NormalForm normal_form(const Matrix& matrix, const Matrix& sums) {
  const Eigen::LDLT<Eigen::MatrixXd> factors(symmetric_part(matrix));
  Eigen::MatrixXd rows = factors.transpositionsP() * copy_of(sums);
  factors.matrixL().solveInPlace(rows);
  std::vector<int> positive;
  std::vector<int> negative;
  for (int row = 0; row < matrix.rows(); ++row) {
    const double pivot = factors.vectorD()(row);
    rows.row(row) /= std::sqrt(std::abs(pivot));
    (pivot > 0 ? positive : negative).push_back(row);
  }
  const Eigen::MatrixXd below = compressed(rows(negative, Eigen::all));
  const Eigen::MatrixXd above = compressed(rows(positive, Eigen::all));
  // One negative coordinate that no sum reads stands for all such.
  const int negative_count = std::min(static_cast<int>(negative.size()), sums.columns() + 1);
  NormalForm form{Matrix(negative_count + static_cast<int>(above.rows()), sums.columns()), negative_count};
  Eigen::Map<RowMajor> all(form.sums[0], form.sums.rows(), form.sums.columns());
  all.topRows(below.rows()) = below;
  all.bottomRows(above.rows()) = above;
  return form;
}

}  // namespace tieline::solver
