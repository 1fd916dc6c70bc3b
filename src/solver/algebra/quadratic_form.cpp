#include "solver/algebra/quadratic_form.hpp"

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>

#include "solver/algebra/dense.hpp"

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

/// Turns the rows of `mixtures` among themselves, to the principal axes of the sums with those `products`. It keeps the
/// `most` of greatest weight, in falling order.
Eigen::MatrixXd principal(const Eigen::MatrixXd& mixtures, const Eigen::MatrixXd& products, Eigen::Index most) {
  if (mixtures.rows() < 2) {
    return mixtures;
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> axes(-mixtures * products * mixtures.transpose());
  return axes.eigenvectors().leftCols(std::min(most, mixtures.rows())).transpose() * mixtures;
}

/// Of each row with each.
Eigen::MatrixXd products_of(const Matrix& rows) {
  Matrix turned(rows.columns(), rows.rows());
  Eigen::Map<RowMajor>(turned[0], turned.rows(), turned.columns()) =
      Eigen::Map<const RowMajor>(rows[0], rows.rows(), rows.columns()).transpose();
  Matrix products(rows.rows(), rows.rows());
  multiply_add(products.view(), 1, rows.view(), turned.view());
  return copy_of(products);
}

/// Scaled to a unit diagonal, the rest has a Frobenius norm under 1. No eigenvalue is further than that from 1.
bool is_nearly_diagonal(const Eigen::MatrixXd& form) {
  const Eigen::VectorXd scales = form.diagonal().cwiseInverse();
  return (form.diagonal().array() > 0).all() &&
         (scales.asDiagonal() * form.cwiseAbs2() * scales.asDiagonal()).sum() < static_cast<double>(form.rows()) + 0.99;
}

}  // namespace

bool is_positive_definite(const Matrix& matrix) {
  if (!is_finite(matrix)) {
    return false;
  }
  const Eigen::MatrixXd form = symmetric_part(matrix);
  return is_nearly_diagonal(form) || Eigen::LLT<Eigen::MatrixXd>(form).info() == Eigen::Success;
}

NormalForm normal_form(const Matrix& matrix, const Matrix& sums) {
  const Eigen::LDLT<Eigen::MatrixXd> factors(symmetric_part(matrix));
  Eigen::MatrixXd rows = factors.transpositionsP() * Eigen::MatrixXd::Identity(matrix.rows(), matrix.rows());
  factors.matrixL().solveInPlace(rows);
  std::vector<int> positive;
  std::vector<int> negative;
  for (int row = 0; row < matrix.rows(); ++row) {
    const double pivot = factors.vectorD()(row);
    rows.row(row) /= std::sqrt(std::abs(pivot));
    (pivot > 0 ? positive : negative).push_back(row);
  }
  const Eigen::MatrixXd products = products_of(sums);
  // One negative coordinate that no sum reads stands for all such.
  const Eigen::MatrixXd below = principal(rows(negative, Eigen::all), products, sums.columns() + 1);
  const Eigen::MatrixXd above = principal(rows(positive, Eigen::all), products, sums.columns());
  Matrix mixtures(static_cast<int>(below.rows() + above.rows()), matrix.rows());
  Eigen::Map<RowMajor> all(mixtures[0], mixtures.rows(), mixtures.columns());
  all.topRows(below.rows()) = below;
  all.bottomRows(above.rows()) = above;
  NormalForm form{Matrix(mixtures.rows(), sums.columns()), static_cast<int>(below.rows())};
  multiply_add(form.sums.view(), 1, mixtures.view(), sums.view());
  return form;
}

}  // namespace tieline::solver
