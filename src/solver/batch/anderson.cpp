#include "solver/batch/anderson.hpp"

#include <algorithm>
#include <numeric>

#include "solver/algebra/dense.hpp"
#include "solver/batch/constants.hpp"

namespace tieline::solver {

void Anderson::advance(std::vector<double>& x, std::vector<double> g) {
  constexpr double damping = 1e-6;  // Keeps nearly equal residuals from giving huge weights.
  std::vector<double> residual(g.size());
  std::ranges::transform(g, x, residual.begin(), std::minus{});
  if (std::ssize(points_) > batch::anderson_depth) {
    points_.pop_front();
  }
  points_.push_back({std::move(g), std::move(residual)});

  // The weights that sum to 1 and give the shortest residual are proportional to (R^T R)^-1 1.
  const int count = static_cast<int>(points_.size());
  Matrix products(count, count);
  Matrix weights(count, 1);
  for (int row = 0; row < count; ++row) {
    const std::vector<double>& own = points_[row].residual;
    for (int column = 0; column <= row; ++column) {
      products[row][column] = products[column][row] =
          std::transform_reduce(own.begin(), own.end(), points_[column].residual.begin(), 0.0);
    }
    products[row][row] = products[row][row] * (1 + damping) + damping * damping * damping;
    weights[row][0] = 1;
  }
  DenseLu(std::move(products)).solve(weights.view());
  const double sum = std::reduce(weights[0], weights[0] + count);

  std::ranges::fill(x, 0);
  for (int point = 0; point < count; ++point) {
    const double weight = weights[point][0] / sum;
    std::ranges::transform(x, points_[point].g, x.begin(), [weight](double a, double b) { return a + weight * b; });
  }
}

}  // namespace tieline::solver
