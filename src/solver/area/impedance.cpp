#include "solver/area/impedance.hpp"

#include <cmath>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

#include "solver/batch/rows.hpp"

namespace tieline::solver {
namespace {

constexpr double allowed_move_pu = 5e-5;
/// Rounding would keep a solve from less.
constexpr double least_tolerance_pu = 1e-9;

using Reach = std::pair<double, Node>;

/// Dijkstra's method from the `open` nodes. Most buses lie on a chain or at its end, and are passed at once, without
/// the heap. A shorter path that arrives later passes them again.
std::vector<double> shortest_paths(const Rows<Reach>& by_node, std::vector<Reach> open) {
  std::vector<double> lengths(by_node.starts.size() - 1, std::numeric_limits<double>::infinity());
  for (const auto& [length, node] : open) {
    lengths[node] = length;
  }
  std::priority_queue<Reach, std::vector<Reach>, std::greater<>> junctions;
  while (!open.empty() || !junctions.empty()) {
    const auto [length, node] = open.empty() ? junctions.top() : open.back();
    open.empty() ? junctions.pop() : open.pop_back();
    for (const auto& [further, far] : length > lengths[node] ? std::span<const Reach>() : by_node[node]) {
      if (length + further < lengths[far]) {
        const Reach reach(lengths[far] = length + further, far);
        by_node[far].size() > 2 ? junctions.push(reach) : open.push_back(reach);
      }
    }
  }
  return lengths;
}

}  // namespace

InteriorImpedance::InteriorImpedance(const Network& network) {
  std::vector<std::pair<int, Reach>> ends;
  ends.reserve(2 * network.lines.size());
  std::vector<Reach> sources;
  for (const Line& line : network.lines) {
    if (line.live && line.from != line.to) {
      const double impedance_pu = 1 / std::sqrt(std::norm(line.y_ft));
      ends.push_back({line.from, {impedance_pu, line.to}});
      ends.push_back({line.to, {impedance_pu, line.from}});
      if (line.to >= network.bus_count()) {
        sources.emplace_back(0, line.to);
      }
    }
  }
  if (const auto unit = std::ranges::find_if(network.units, &Unit::generates);
      sources.empty() && unit != network.units.end()) {
    sources.emplace_back(0, unit->bus);
  }
  by_node_pu_ = shortest_paths(by_row(network.node_count(), ends), std::move(sources));
  // A path that arrives second counts too, since an outage can take away the first.
  for (const auto& [near, reach] : ends) {
    const double impedance_pu = std::min(by_node_pu_[near], by_node_pu_[reach.second]) + reach.first;
    largest_pu_ = std::isinf(impedance_pu) ? largest_pu_ : std::max(largest_pu_, impedance_pu);
  }
  std::ranges::replace(by_node_pu_, std::numeric_limits<double>::infinity(), 0.0);
}

InteriorImpedance InteriorImpedance::at_nodes(std::span<const Node> nodes) const {
  InteriorImpedance part;
  part.largest_pu_ = largest_pu_;
  std::ranges::transform(nodes, std::back_inserter(part.by_node_pu_), [this](Node node) { return at(node); });
  return part;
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
