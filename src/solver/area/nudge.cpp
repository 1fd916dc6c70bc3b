#include "solver/area/nudge.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/algebra/dense.hpp"

namespace tieline::solver {
namespace {

constexpr double bound_pu = interior_tolerance_pu;
constexpr int most_rounds = 16;

std::vector<Pair> sensitivities_of(const Interior& interior, const Gap& gap) {
  std::vector<Pair> side = gap.weights;
  interior.tangent().factors->sensitivities(side);
  return side;
}

/// Of a gap's sum by the residuals, P and Q for each bus. A bus that holds its voltage keeps it.
std::vector<double> slopes_of(const Interior& interior, const Gap& gap) {
  const std::vector<Pair> side = sensitivities_of(interior, gap);
  std::vector<double> slopes;
  for (Node bus = 0; bus < interior.network().bus_count(); ++bus) {
    slopes.insert(slopes.end(), {side[bus].p, interior.state().modes[bus] == Mode::holding ? 0 : side[bus].q});
  }
  return slopes;
}

/// P and Q for each bus.
std::vector<double> by_row(const Interior& interior, std::span<const Pair> by_node) {
  std::vector<double> rows;
  for (const Pair& each : by_node.first(interior.network().bus_count())) {
    rows.insert(rows.end(), {each.p, each.q});
  }
  return rows;
}

double dot(std::span<const double> one, std::span<const double> other) {
  return std::transform_reduce(one.begin(), one.end(), other.begin(), 0.0);
}

void add_residuals(Interior& interior, std::span<const double> residuals, double scale) {
  std::vector<Pair> side(interior.network().node_count());
  for (Node bus = 0; bus < interior.network().bus_count(); ++bus) {
    side[bus] = {residuals[2 * bus], residuals[2 * bus + 1]};
  }
  interior.take(interior.response(std::move(side)), scale);
  interior.evaluate();
}

/// Least squares, in which a negligible gap weighs as much as a residual at the bound. It has a row for each gap.
std::vector<double> least_residuals(std::span<const Gap> gaps, std::span<const std::vector<double>> slopes,
                                    std::span<const double> sizes) {
  const int count = static_cast<int>(gaps.size());
  Matrix products(count, count);
  Matrix multiples(count, 1);
  for (int row = 0; row < count; ++row) {
    std::ranges::transform(slopes, products[row], [&](const auto& other) { return dot(slopes[row], other); });
    products[row][row] += std::pow(gaps[row].negligible / bound_pu, 2);
    multiples[row][0] = sizes[row];
  }
  DenseLu(std::move(products)).solve(multiples.view());
  std::vector<double> residuals(slopes.front().size());
  for (int row = 0; row < count; ++row) {
    std::ranges::transform(residuals, slopes[row], residuals.begin(),
                           [&](double sum, double slope) { return sum + multiples[row][0] * slope; });
  }
  return residuals;
}

}  // namespace

void nudge(Interior& interior, std::span<const Gap> gaps) {
  interior.refactor();
  std::vector<std::vector<double>> slopes;
  std::vector<double> sizes;
  for (const Gap& gap : gaps) {
    slopes.push_back(slopes_of(interior, gap));
    sizes.push_back(gap.size);
  }
  // A residual that passes the bound stays at it, and the others make up for that in the next round.
  std::vector<double> residuals(slopes.front().size());
  std::vector<bool> stopped(residuals.size());
  bool stopping = true;
  for (int round = 0; stopping && round < most_rounds; ++round) {
    const std::vector<double> wanted = least_residuals(gaps, slopes, sizes);
    stopping = false;
    for (std::size_t row = 0; row < wanted.size(); ++row) {
      residuals[row] = stopped[row] ? residuals[row] : std::clamp(wanted[row], -bound_pu, bound_pu);
      if (std::abs(wanted[row]) > bound_pu) {
        stopping = stopped[row] = true;
        for (std::size_t gap = 0; gap < gaps.size(); ++gap) {
          sizes[gap] -= std::exchange(slopes[gap][row], 0) * residuals[row];
        }
      }
    }
  }
  add_residuals(interior, residuals, 1);
}

double step_toward(Interior& interior, std::span<const Gap> gaps) {
  interior.refactor();
  const std::vector<double> present = by_row(interior, interior.residuals());
  std::vector<std::vector<double>> slopes;
  std::vector<double> sizes;
  for (const Gap& gap : gaps) {
    slopes.push_back(slopes_of(interior, gap));
    sizes.push_back(gap.size + dot(by_row(interior, sensitivities_of(interior, gap)), present));
  }
  std::vector<double> changes = least_residuals(gaps, slopes, sizes);
  std::ranges::transform(changes, present, changes.begin(), std::minus{});
  const State before = interior.state();
  add_residuals(interior, changes, 1);
  return interior.distance_from(before);
}

bool cross_resonance(Interior& interior, const Gap& gap) {
  interior.refactor();
  const std::vector<double> slopes = slopes_of(interior, gap);
  add_residuals(interior, slopes, gap.size / dot(slopes, slopes));
  interior.drop_tangent();
  return interior.converge(false);
}

}  // namespace tieline::solver
