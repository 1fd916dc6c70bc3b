#include "solver/controls/closing.hpp"

#include <cmath>
#include <map>
#include <numbers>

namespace tieline::solver {

void close_gradually(const Network& base, double extent, Problem& problem) {
  const State& start = problem.start;
  std::map<int, Complex> log_ratios;
  for (int index = 0; index < base.branch_count; ++index) {
    if (const Line& line = problem.network->lines[index]; line.live && !base.lines[index].live) {
      log_ratios[index] = {
          std::log(start.vm[line.from] / (start.vm[line.to] * line.tap)),
          std::remainder(start.va[line.from] - start.va[line.to] - line.shift_rad, 2 * std::numbers::pi)};
    }
  }
  if (log_ratios.empty()) {
    return;
  }
  problem.ramped = [closed = problem.network, log_ratios, extent](double parameter) {
    Network network = *closed;
    for (const auto& [index, whole] : log_ratios) {
      const Complex left = (1 - parameter * extent) * whole;
      const Complex ratio = std::exp(left);
      Line& line = network.lines[index];
      line.y_ff /= std::norm(ratio);
      line.y_ft /= std::conj(ratio);
      line.y_tf /= ratio;
      line.tap *= static_cast<float>(std::abs(ratio));
      line.shift_rad += static_cast<float>(left.imag());
    }
    return network;
  };
  problem.network = std::make_shared<const Network>(problem.ramped(1));
}

}  // namespace tieline::solver
