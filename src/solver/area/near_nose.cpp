#include "solver/area/near_nose.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "solver/batch/constants.hpp"

namespace tieline::solver {
namespace {

/// Where an area draws more as an X-node falls, that may lie early on a feeder, whose end moves this much more.
constexpr double feeder_gain = 2;
/// With less of it left, a shallow dip is under `least_dip_pu`.
constexpr double least_transfer = 0.02;

/// An area's plants push an X-node up about as hard as they would resist its rise. Only what that differs by from a
/// rise of one is solved for, so Jacobians that lack their latest updates will do.
Matrix x_node_magnifications(std::span<const AreaWeakness> areas, int x_count,
                             const std::function<void(Matrix&)>& solve) {
  Matrix rises(2 * x_count + 1, 1);
  std::vector<double> gains(x_count, 1);
  for (const AreaWeakness& area : areas) {
    const Matrix& jacobian = area.part->jacobian;
    for (int row = 0; row < jacobian.rows(); ++row) {
      double stiffness_pu = 0;
      for (int column = 1; column < jacobian.rows(); column += 2) {
        stiffness_pu += jacobian[row][column];
      }
      rises[row_of(area.part->x_nodes, row)][0] -= row % 2 == 0 ? stiffness_pu : std::min(stiffness_pu, 0.0);
      if (row % 2 == 1 && jacobian[row][row] <= 0) {
        gains[area.part->x_nodes[row / 2]] = feeder_gain;
      }
    }
  }
  solve(rises);
  for (int x_node = 0; x_node < x_count; ++x_node) {
    rises[2 * x_node + 1][0] = gains[x_node] * (1 + rises[2 * x_node + 1][0]);
  }
  return rises;
}

/// By node, where the X-nodes rise by one, and so do the setpoints of the holding plants that `follow`.
std::vector<Pair> rises_of(const Interior& area, const std::function<bool(Node)>& follow) {
  const Network& network = area.network();
  std::vector<Pair> rises(network.node_count());
  for (const PackedNetwork::Regulator& regulator : area.packed().regulators) {
    rises[regulator.bus].q = is_held(area.state(), regulator.bus) && follow(regulator.bus) ? 1 : 0;
  }
  area.tangent().factors->forward(rises);
  std::fill(rises.begin() + network.bus_count(), rises.end(), Pair{0, 1});
  area.tangent().factors->backward(rises);
  return rises;
}

std::vector<Pair> magnifications_of(const Interior& area) {
  return rises_of(area, [](Node /*bus*/) { return true; });
}

double frailty_of(const Interior& area) {
  std::set<Node> yielding;
  std::vector<Pair> exposures;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    exposures = rises_of(area, [&](Node bus) { return yielding.contains(bus); });
    const std::vector<double> after = area.reactive_after(exposures, 0);
    for (const auto& [bus, end_coupling, load, plant] : area.packed().regulators) {
      if (is_held(area.state(), bus) && yields(after[bus] - area.reactive(bus), plant.q_max - area.reactive(bus))) {
        has_grown = yielding.insert(bus).second || has_grown;
      }
    }
  }
  const std::vector<Pair> magnifications = magnifications_of(area);
  return std::transform_reduce(
      exposures.begin(), exposures.end(), magnifications.begin(), 0.0, std::ranges::max,
      [](Pair exposure, Pair magnification) { return std::abs(exposure.q * magnification.q); });
}

}  // namespace

double largest_magnification(const Interior& area) {
  double largest = 0;
  for (const Pair rise : magnifications_of(area)) {
    largest = std::max(largest, std::abs(rise.q));
  }
  return largest;
}

bool has_bus_near_nose(const Interior& area, double own_dip_pu) {
  const double magnification = largest_magnification(area);
  return magnification > batch::weak_magnification &&
         (is_harmful(own_dip_pu, magnification * magnification) || is_harmful(most_dip_at_x_node_pu, frailty_of(area)));
}

std::vector<bool> reaches_a_nose(std::span<const AreaWeakness> areas, int x_count,
                                 const std::function<void(Matrix&)>& solve) {
  std::vector<bool> reaches;
  std::ranges::transform(areas, std::back_inserter(reaches), &AreaWeakness::has_bus_near_nose);
  if (std::ranges::all_of(areas, [](const AreaWeakness& area) { return area.part->x_nodes.empty(); })) {
    return reaches;
  }
  const auto add_areas_above = [&](double least, const Matrix& boundary) {
    const auto is_above = [&](int x_node) { return std::abs(boundary[2 * x_node + 1][0]) > least; };
    for (std::size_t index = 0; index < areas.size(); ++index) {
      reaches[index] = reaches[index] || std::ranges::any_of(areas[index].part->x_nodes, is_above);
    }
  };
  const auto ones_at_their_x_nodes = [&] {
    Matrix ones(2 * x_count + 1, 1);
    for (std::size_t index = 0; index < areas.size(); ++index) {
      for (const int x_node : reaches[index] ? std::span(areas[index].part->x_nodes) : std::span<const int>()) {
        ones[2 * x_node + 1][0] = 1;
      }
    }
    return ones;
  };
  add_areas_above(batch::weak_magnification, x_node_magnifications(areas, x_count, solve));
  if (std::ranges::count(reaches, true) == 0) {
    return reaches;
  }
  // A neighbour's plant shields a weak bus in the equivalents, but not once it is at a limit.
  add_areas_above(0, ones_at_their_x_nodes());
  // What passes from those X-nodes to another is about what would come back.
  const Matrix sources = ones_at_their_x_nodes();
  Matrix rises = sources;
  solve(rises);
  double sum = 0;
  double count = 0;
  for (int row = 0; row < sources.rows(); ++row) {
    sum += sources[row][0] * std::abs(rises[row][0]);
    count += sources[row][0];
  }
  add_areas_above(least_transfer * sum / std::max(count, 1.0), rises);
  return reaches;
}

}  // namespace tieline::solver
