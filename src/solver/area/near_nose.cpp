#include "solver/area/near_nose.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "base/malformed.hpp"
#include "solver/area/vicinity.hpp"
#include "solver/batch/constants.hpp"

namespace tieline::solver {
namespace {

/// Where an area draws more as an X-node falls, that may lie early on a feeder, whose end moves this much more.
constexpr double feeder_gain = 2;
/// With less of it left, a shallow dip is under `least_dip_pu`.
constexpr double least_transfer = 0.02;
/// A dip of this grade harms at any frailty that counts, and a frailty of this grade makes any dip harm.
constexpr std::uint32_t highest_grade = 6;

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

/// By node, where the X-nodes rise by one, and so do the setpoints of the holding plants that `follow`. `rises` has
/// what far ones add to that side.
std::vector<Pair> rises_of(const Interior& area, const std::function<bool(Node)>& follow,
                           std::vector<Pair> rises = {}) {
  const Network& network = area.network();
  rises.resize(network.node_count());
  for (const PackedNetwork::Regulator& regulator : area.packed().regulators) {
    rises[regulator.bus].q = is_held(area.state(), regulator.bus) && follow(regulator.bus) ? 1 : 0;
  }
  area.tangent().factors->forward(rises);
  std::fill(rises.begin() + network.bus_count(), rises.end(), Pair{0, 1});
  area.tangent().factors->backward(rises);
  return rises;
}

std::vector<Pair> magnifications_of(const Interior& area) {
  const std::span far = area.problem().far ? area.problem().far->vicinity->by_rise() : std::span<const Pair>();
  return rises_of(area, [](Node /*bus*/) { return true; }, {far.begin(), far.end()});
}

std::vector<WeakBuses::Bus> weak_among(std::span<const Pair> magnifications) {
  std::vector<WeakBuses::Bus> buses;
  for (Node node = 0; node < std::ssize(magnifications); ++node) {
    if (const double own = std::abs(magnifications[node].q); own > batch::weak_magnification) {
      buses.push_back({node, own});
    }
  }
  return buses;
}

double frailty_of(const Interior& area, std::span<const Pair> magnifications) {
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

std::uint32_t grade_of(double value, double least) {
  std::uint32_t grade = 0;
  while (grade < highest_grade && !(value <= std::ldexp(least, static_cast<int>(grade)))) {
    ++grade;
  }
  return grade;
}

double value_of_grade(std::uint32_t grade, double least) {
  require(grade <= highest_grade, "a grade is at most the highest");
  return grade == 0 ? 0 : std::ldexp(least, static_cast<int>(grade));
}

std::vector<WeakBuses::Bus> weak_buses_of(const Interior& area) {
  return weak_among(magnifications_of(area));
}

void WeakBuses::add(const Interior& area) {
  const std::vector<Pair> magnifications = magnifications_of(area);
  const std::vector<Bus> weak = weak_among(magnifications);
  for (const Bus& bus : weak) {
    buses.push_back(bus);
    magnification = std::max(magnification, bus.magnification);
  }
  frailty = std::max(frailty, weak.empty() ? 0 : frailty_of(area, magnifications));
}

std::vector<double> frailties_within_reach(std::span<const AreaWeakness> areas, int x_count,
                                           const std::function<void(Matrix&)>& solve) {
  std::vector<bool> reaches;
  double frailest = 0;
  for (const AreaWeakness& area : areas) {
    reaches.push_back(area.frailty > least_frailty);
    frailest = std::max(frailest, area.frailty);
  }
  const auto frailties = [&] {
    std::vector<double> felt(areas.size());
    std::ranges::transform(reaches, felt.begin(), [&](bool is_reached) { return is_reached ? frailest : 0; });
    return felt;
  };
  if (std::ranges::all_of(areas, [](const AreaWeakness& area) { return area.part->x_nodes.empty(); })) {
    return frailties();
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
  const Matrix magnifications = x_node_magnifications(areas, x_count, solve);
  add_areas_above(batch::weak_magnification, magnifications);
  if (std::ranges::count(reaches, true) == 0) {
    return frailties();
  }
  for (int x_node = 0; x_node < x_count; ++x_node) {
    if (const double own = std::abs(magnifications[2 * x_node + 1][0]); own > batch::weak_magnification) {
      frailest = std::max(frailest, own * own);
    }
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
  return frailties();
}

}  // namespace tieline::solver
