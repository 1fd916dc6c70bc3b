#include "solver/area/impedance.hpp"

#include <cmath>
#include <functional>
#include <queue>
#include <utility>

#include "solver/batch/rows.hpp"

namespace tieline::solver {
namespace {

constexpr double allowed_move_pu = 5e-5;
/// Rounding would keep a solve from less.
constexpr double least_tolerance_pu = 1e-9;

}  // namespace

InteriorImpedance::InteriorImpedance(const Network& network) : by_node_pu_(network.node_count()) {
  using Reach = std::pair<double, Node>;
  std::vector<std::pair<int, Reach>> ends;
  std::priority_queue<Reach, std::vector<Reach>, std::greater<>> queue;
  for (const Line& line : network.lines) {
    if (line.live && line.from != line.to) {
      const double impedance_pu = 1 / std::sqrt(std::norm(line.y_ft));
      ends.push_back({line.from, {impedance_pu, line.to}});
      ends.push_back({line.to, {impedance_pu, line.from}});
      if (line.to >= network.bus_count()) {
        queue.emplace(0, line.to);
      }
    }
  }
  if (const auto unit = std::ranges::find_if(network.units, &Unit::generates);
      queue.empty() && unit != network.units.end()) {
    queue.emplace(0, unit->bus);
  }
  const Rows<Reach> by_node = by_row(network.node_count(), ends);
  std::vector<std::uint8_t> is_reached(network.node_count());
  while (!queue.empty()) {
    const auto [impedance_pu, node] = queue.top();
    queue.pop();
    // A path that arrives second counts too, since an outage can take away the first.
    largest_pu_ = impedance_pu;
    if (std::exchange(is_reached[node], 1) != 0) {
      continue;
    }
    by_node_pu_[node] = impedance_pu;
    for (const auto& [further_pu, far] : by_node[node]) {
      if (is_reached[far] == 0) {
        queue.emplace(impedance_pu + further_pu, far);
      }
    }
  }
}

double InteriorImpedance::narrowed(double tolerance_pu) const {
  return std::min(tolerance_pu, std::max(allowed_move_pu / largest_pu_, least_tolerance_pu));
}

bool InteriorImpedance::is_high_through(const Line& line) const {
  const double impedance_pu =
      std::min(by_node_pu_[line.from], by_node_pu_[line.to]) + 1 / std::sqrt(std::norm(line.y_ft));
  return line.from != line.to && interior_tolerance_pu * impedance_pu > allowed_move_pu;
}

double InteriorImpedance::tolerated_share(Node bus) const {
  return allowed_move_pu / std::max(allowed_move_pu, interior_tolerance_pu * by_node_pu_[bus]);
}

}  // namespace tieline::solver
