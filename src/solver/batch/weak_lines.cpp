#include "solver/batch/weak_lines.hpp"

#include <cmath>

namespace tieline::solver {

WeakLines::WeakLines(const Tables& tables) {
  if (!tables.impedance.is_high()) {
    return;
  }
  const Network& network = tables.base.network;
  const std::vector<int>& position_of = tables.solves.position_of;
  for (const Line& line : network.lines) {
    if (line.live && tables.impedance.is_high_through(line)) {
      ends_.emplace_back(position_of[line.from], position_of[line.to]);
    }
  }
  const auto is_far = [&](Node bus) { return tables.impedance.tolerated_share(bus) < 1; };
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (is_far(bus)) {
      weights_.emplace_back(position_of[bus], 1 / tables.impedance.tolerated_share(bus));
    }
  }
  lead_to_plant_ = std::ranges::any_of(network.groups, is_far, &VoltageGroup::regulated) ||
                   std::ranges::any_of(network.units, [&](const Unit& unit) {
                     return unit.running && unit.may_regulate && is_far(unit.bus);
                   });
}

PerLane<float> WeakLines::residuals(const LinearLanes& linear) const {
  PerLane<float> largest{};
  for (const auto& [position, weight] : weights_) {
    const float* sides = linear.halfway.row(position);
    for (int lane = 0; lane < linear.width; ++lane) {
      largest[lane] = std::max(largest[lane], weight * (std::abs(sides[lane]) + std::abs(sides[linear.width + lane])));
    }
  }
  return largest;
}

PerLane<float> WeakLines::steps(const LinearLanes& linear) const {
  PerLane<float> sums{};
  for (const auto& [from, to] : ends_) {
    const float* one = linear.steps.row(from);
    const float* other = linear.steps.row(to);
    for (int lane = 0; lane < linear.width; ++lane) {
      sums[lane] += std::abs(one[lane] - other[lane]) + std::abs(one[linear.width + lane] - other[linear.width + lane]);
    }
  }
  return sums;
}

}  // namespace tieline::solver
