#include "solver/algebra/reversed_modes.hpp"

#include <Eigen/Eigenvalues>
#include <algorithm>
#include <limits>
#include <random>

namespace tieline::solver {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;

constexpr double cayley_factor = 2 * (1 - probed_weight);
/// Of a drawn vector, in which each mode has a length of about 0.3.
constexpr double faded = 1e-4;

/// The Cayley transform takes just the left half-plane outside the unit circle.
VectorXd transformed(const VectorXd& mode, const ModeRatio& ratio) {
  const std::vector<double> by = ratio({mode.data(), mode.data() + mode.size()});
  return mode - cayley_factor * VectorXd::Map(by.data(), mode.size());
}

VectorXd drawn(Eigen::Index size, std::mt19937& random) {
  VectorXd mode(size);
  std::ranges::generate(mode, [&] { return static_cast<double>(random()) / std::mt19937::max(); });
  return mode;
}

/// Any factor from the Cayley transform's up leaves a reversed mode at least as long, so each step takes the one that
/// shortens the whole most. Most modes hardly depend on the load, and a factor near 1 all but removes those.
bool fades_quickly(VectorXd mode, const ModeRatio& ratio, double length = faded) {
  constexpr int most_steps = 24;
  const double longest = 100 * mode.norm();
  for (int step = 0; step < most_steps && mode.norm() < longest; ++step) {
    const std::vector<double> values = ratio({mode.data(), mode.data() + mode.size()});
    const auto by = VectorXd::Map(values.data(), mode.size());
    mode -= std::clamp(mode.dot(by) / by.squaredNorm(), cayley_factor, 1.0) * by;
    if (mode.norm() < length) {
      return true;
    }
  }
  return false;
}

/// An orthonormal basis, and its transform.
struct KrylovSpace {
  MatrixXd basis;
  MatrixXd images;
};

/// Twins have equal eigenvalues, of which each start finds only one.
KrylovSpace krylov_space(const VectorXd& first, const ModeRatio& ratio, std::mt19937& random) {
  constexpr Eigen::Index starts = 4;
  constexpr Eigen::Index most_columns = 64;
  constexpr double least_news = 1e-8;
  const Eigen::Index columns = std::min(first.size(), most_columns);
  KrylovSpace space{MatrixXd(first.size(), columns), MatrixXd(first.size(), columns)};
  for (Eigen::Index column = 0; column < columns; ++column) {
    const auto news_in = [&](VectorXd next) {
      next.normalize();
      for (Eigen::Index twice = 0; twice < 2 * column; ++twice) {
        next -= space.basis.col(twice % column).dot(next) * space.basis.col(twice % column);
      }
      return next;
    };
    const VectorXd start = column == 0 ? first : drawn(first.size(), random);
    VectorXd next = news_in(column < starts ? start : space.images.col(column - starts));
    next = (next.norm() < least_news ? news_in(start) : next).normalized();
    space.basis.col(column) = next;
    space.images.col(column) = transformed(next, ratio);
  }
  return space;
}

}  // namespace

bool plainly_has_no_reversed_mode(int size, const ModeRatio& ratio) {
  std::mt19937 random;
  return fades_quickly(drawn(size, random), ratio);
}

// A drawn column's part in any mode has a density of at most the root of 2. So eight have less than this together with
// a chance of 3 in a billion, and fade that far in half the steps that one would need.
bool plainly_has_no_reversed_mode(int rows, std::span<const int> live,
                                  const std::function<Matrix(const Matrix&)>& ratio) {
  constexpr int columns = 8;
  constexpr double faded_together = 0.05;
  const auto of_live_rows = [&](std::span<const double> values) {
    Matrix given(static_cast<int>(live.size()), columns);
    std::ranges::copy(values, given[0]);
    Matrix whole(rows, columns);
    scatter(given, live, whole);
    const Matrix product = gather(ratio(whole), live);
    return std::vector<double>(product[0], product[product.rows()]);
  };
  std::mt19937 random;
  return fades_quickly(drawn(std::ssize(live) * columns, random).array() - 0.5, of_live_rows, faded_together);
}

std::vector<ReversedMode> reversed_modes(int size, const ModeRatio& ratio) {
  constexpr int most_powers = 200;
  constexpr double grown = 1e6;
  constexpr double least_marginal_growth = 0.96;
  constexpr double least_growth = 1.004;
  constexpr double largest_residual = 0.05;
  // Nearly always there is none, and a few powers show that.
  std::mt19937 random;
  VectorXd lasting = drawn(size, random);
  if (fades_quickly(lasting, ratio)) {
    return {};
  }
  for (int power = 0; power < most_powers && lasting.norm() < grown; ++power) {
    if (lasting.norm() < faded) {
      return {};
    }
    lasting = transformed(lasting, ratio);
  }
  const auto [basis, images] = krylov_space(lasting, ratio, random);
  const Eigen::EigenSolver<MatrixXd> projected(basis.transpose() * images);
  if (projected.info() != Eigen::Success) {
    // B is singular, as it is only at this eigenvalue.
    return {{.eigenvalue = 1 - 1 / probed_weight, .direction = {lasting.begin(), lasting.end()}}};
  }
  const Eigen::MatrixXcd mixtures = projected.eigenvectors();
  std::vector<ReversedMode> modes;
  for (Eigen::Index index = 0; index < mixtures.cols(); ++index) {
    const std::complex<double> growth = projected.eigenvalues()[index];
    if (std::abs(growth) < least_marginal_growth) {
      continue;
    }
    const Eigen::VectorXcd direction = basis * mixtures.col(index);
    if ((images * mixtures.col(index) - growth * direction).norm() < largest_residual * std::abs(growth)) {
      modes.push_back({.eigenvalue = 1.0 + (cayley_factor / (1.0 - growth) - 1.0) / probed_weight,
                       .direction = {direction.begin(), direction.end()},
                       .is_marginal = std::abs(growth) < least_growth});
    }
  }
  return modes;
}

std::vector<std::complex<double>> eigenvalues_of(const Matrix& matrix) {
  // Eigen reads it by columns, and the transpose has the same.
  const Eigen::EigenSolver<MatrixXd> solver(MatrixXd(MatrixXd::Map(matrix[0], matrix.rows(), matrix.rows())), false);
  std::vector<std::complex<double>> values(matrix.rows(), std::numeric_limits<double>::quiet_NaN());
  if (solver.info() == Eigen::Success) {
    std::ranges::copy(solver.eigenvalues(), values.begin());
  }
  return values;
}

}  // namespace tieline::solver
