#include "solver/algebra/quadratic_form.hpp"

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <Eigen/QR>

#include "solver/algebra/dense.hpp"

namespace tieline::solver {
namespace {

using RowMajor = Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

Eigen::Map<const RowMajor> map_of(const Matrix& matrix) {
  return {matrix[0], matrix.rows(), matrix.columns()};
}

Eigen::MatrixXd symmetric_part(const Matrix& matrix) {
  return (map_of(matrix) + map_of(matrix).transpose()) / 2;
}

/// Eigen's own is compiled for the oldest processors, and takes six times as long.
RowMajor product(const RowMajor& a, const RowMajor& b) {
  const auto rows = static_cast<int>(a.rows());
  const auto inner = static_cast<int>(a.cols());
  const auto columns = static_cast<int>(b.cols());
  RowMajor sums = RowMajor::Zero(rows, columns);
  multiply_add(View<double>{sums.data(), rows, columns, columns}, 1, {a.data(), rows, inner, inner},
               {b.data(), inner, columns, columns});
  return sums;
}

/// Turns the rows of `sums` among themselves, to their principal axes. It keeps the `most` of greatest weight, in
/// falling order, and that is no less than its columns.
RowMajor principal(RowMajor sums, Eigen::Index most) {
  if (sums.rows() > most) {
    const Eigen::HouseholderQR<Eigen::MatrixXd> turned(sums);
    sums = turned.matrixQR().topRows(most).triangularView<Eigen::Upper>();
  }
  if (sums.rows() < 2) {
    return sums;
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> axes(-product(sums, sums.transpose()));
  return product(axes.eigenvectors().transpose(), sums);
}

/// Takes `sums` to coordinates in which `form` is diagonal, and gives that diagonal.
Eigen::VectorXd diagonalise(const Eigen::MatrixXd& form, RowMajor& sums) {
  // It is many times as fast for a large form, and nearly all are definite.
  if (const Eigen::LLT<Eigen::MatrixXd> definite(form); definite.info() == Eigen::Success) {
    if (form.rows() < sums.cols()) {
      sums = product(definite.matrixL().solve(Eigen::MatrixXd::Identity(form.rows(), form.rows())), sums);
    } else {
      definite.matrixL().solveInPlace(sums);
    }
    return Eigen::VectorXd::Ones(form.rows());
  }
  const Eigen::LDLT<Eigen::MatrixXd> factors(form);
  sums = factors.transpositionsP() * sums;
  factors.matrixL().solveInPlace(sums);
  return factors.vectorD();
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
  RowMajor rows = map_of(sums);
  const Eigen::VectorXd pivots = diagonalise(symmetric_part(matrix), rows);
  std::vector<int> positive;
  std::vector<int> negative;
  for (int row = 0; row < matrix.rows(); ++row) {
    rows.row(row) /= std::sqrt(std::abs(pivots(row)));
    (pivots(row) > 0 ? positive : negative).push_back(row);
  }
  // One negative coordinate that no sum reads stands for all such.
  const RowMajor below = principal(rows(negative, Eigen::all), sums.columns() + 1);
  const RowMajor above = principal(rows(positive, Eigen::all), sums.columns());
  NormalForm form{Matrix(static_cast<int>(below.rows() + above.rows()), sums.columns()),
                  static_cast<int>(below.rows())};
  Eigen::Map<RowMajor> all(form.sums[0], form.sums.rows(), form.sums.columns());
  all.topRows(below.rows()) = below;
  all.bottomRows(above.rows()) = above;
  return form;
}

}  // namespace tieline::solver
