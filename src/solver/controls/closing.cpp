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
  std::map<int, Line> moved_from;
  for (int index = 0; index < std::ssize(base.lines); ++index) {
    const Line& before = base.lines[index];
    if (const Line& line = problem.network->lines[index]; line.live && before.live && line.y_ft != before.y_ft) {
      moved_from[index] = before;
    }
  }
  if (log_ratios.empty() && moved_from.empty()) {
    return;
  }
  problem.ramped = [closed = problem.network, log_ratios, moved_from, extent](double parameter) {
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
    for (const auto& [index, before] : moved_from) {
      Line& line = network.lines[index];
      const double left = 1 - parameter * extent;
      // Only in equal proportions do the entries remain those of a transformer, with no shunt between them.
      for (Complex Line::* entry : {&Line::y_ff, &Line::y_ft, &Line::y_tf, &Line::y_tt}) {
        line.*entry *= before.*entry == line.*entry ? 1 : std::pow(before.*entry / line.*entry, left);
      }
      line.tap *= static_cast<float>(std::pow(before.tap / line.tap, left));
      line.shift_rad += static_cast<float>(left * (before.shift_rad - line.shift_rad));
    }
    return network;
  };
  problem.network = std::make_shared<const Network>(problem.ramped(1));
}

}  // namespace tieline::solver
