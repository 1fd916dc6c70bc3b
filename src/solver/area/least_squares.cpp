#include "solver/area/least_squares.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/algebra/dense.hpp"

namespace tieline::solver {
namespace {

double dot(std::span<const Pair> one, std::span<const Pair> other) {
  return std::transform_reduce(one.begin(), one.end(), other.begin(), 0.0, std::plus{},
                               [](const Pair& a, const Pair& b) { return a.p * b.p + a.q * b.q; });
}

}  // namespace

// With A the Jacobian, the step A^-1 (r - F) leaves the residuals r, and changes a gap's sum by s (r - F), where s are
// its slopes by the residuals. The least r is a combination of those slopes, so one small system gives it.
// Each residual is measured by what its bus tolerates, since behind a high impedance it moves the voltage far.
double step_toward(Interior& interior, std::span<const Gap> gaps) {
  interior.refactor();
  const int bus_count = interior.network().bus_count();
  const int count = static_cast<int>(gaps.size());
  const InteriorImpedance& impedance = interior.packed().impedance;
  std::vector<std::vector<Pair>> slopes;
  Matrix multiples(count, 1);
  for (int row = 0; row < count; ++row) {
    std::vector<Pair>& slope = slopes.emplace_back(gaps[row].weights);
    interior.tangent().factors->sensitivities(slope);
    slope.resize(bus_count);
    multiples[row][0] = gaps[row].size + dot(slope, interior.residuals());
    for (Node bus = 0; bus < bus_count; ++bus) {
      const double share = impedance.tolerated_share(bus);
      slope[bus] = {share * slope[bus].p, interior.state().modes[bus] == Mode::holding ? 0 : share * slope[bus].q};
    }
  }
  Matrix products(count, count);
  for (int row = 0; row < count; ++row) {
    std::ranges::transform(slopes, products[row], [&](const auto& other) { return dot(slopes[row], other); });
    products[row][row] += std::pow(gaps[row].negligible / interior_tolerance_pu, 2);
  }
  DenseLu(std::move(products)).solve(multiples.view());

  std::vector<Pair> side(interior.network().node_count());
  for (Node bus = 0; bus < bus_count; ++bus) {
    side[bus] = {-interior.residuals()[bus].p, -interior.residuals()[bus].q};
    const double share = impedance.tolerated_share(bus);
    for (int row = 0; row < count; ++row) {
      side[bus].p += share * multiples[row][0] * slopes[row][bus].p;
      side[bus].q += share * multiples[row][0] * slopes[row][bus].q;
    }
  }
  const State before = interior.state();
  interior.take(interior.response(std::move(side)), 1);
  interior.evaluate();
  return interior.distance_from(before);
}

}  // namespace tieline::solver
