#include "solver/area/resonance.hpp"

#include <cmath>

namespace tieline::solver {
namespace {

/// No voltage of a network of inductances moves much further than the X-nodes do.
constexpr double resonant_gain = 2;
constexpr int most_boost = 256;

/// The residuals that move the weighted flows most. The Jacobian is nearly symmetric, so they are like the interior's
/// response to the same pattern of X-node voltages.
std::vector<Pair> resonant_residuals(Interior& interior, const std::vector<Pair>& weights) {
  if (!interior.tangent().factors) {
    interior.refactor();
  }
  std::vector<Pair> side = weights;
  interior.tangent().factors->backward(side);
  std::fill(side.begin() + interior.network().bus_count(), side.end(), Pair{});
  return side;
}

/// Turns residuals into the interior's step that causes them, and gives that step's change of the weighted flows.
double unfold(const Interior& interior, std::vector<Pair>& side, const std::vector<Pair>& weights) {
  interior.tangent().factors->forward(side);
  double slope = 0;
  for (Node node = interior.network().bus_count(); node < interior.network().node_count(); ++node) {
    slope -= weights[node].p * side[node].p + weights[node].q * side[node].q;
    side[node] = {};
  }
  interior.tangent().factors->backward(side);
  return slope;
}

}  // namespace

void follow_resonance(Interior& interior, const std::vector<Pair>& weights, double change_pu) {
  const std::vector<Pair> pattern = resonant_residuals(interior, weights);
  double gain = 0;
  for (const Pair& response : pattern) {
    gain = std::max({gain, std::abs(response.p), std::abs(response.q)});
  }
  if (gain <= resonant_gain) {
    return;
  }
  // If the largest residual alone cannot do it, ever more of the others go to the bound as well.
  std::vector<Pair> step(pattern.size());
  double length = 0;
  for (int boost = 1; boost <= most_boost && (boost == 1 || std::abs(length) > 1); boost *= 4) {
    const auto bounded = [&](double value) {
      return interior_tolerance_pu * std::clamp(boost * value / gain, -1.0, 1.0);
    };
    std::ranges::transform(pattern, step.begin(), [&](Pair each) { return Pair{bounded(each.p), bounded(each.q)}; });
    length = change_pu / unfold(interior, step, weights);
  }
  interior.take(step, std::clamp(length, -1.0, 1.0));
  interior.evaluate();
}

bool cross_resonance(Interior& interior, const std::vector<Pair>& weights, double change_pu) {
  interior.drop_tangent();
  std::vector<Pair> step = resonant_residuals(interior, weights);
  const double slope = unfold(interior, step, weights);
  interior.take(step, change_pu / slope);
  interior.evaluate();
  interior.drop_tangent();
  return interior.converge(false);
}

}  // namespace tieline::solver
