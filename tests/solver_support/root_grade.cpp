#include "solver_support/root_grade.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

#include "solver_support/tracer.hpp"

namespace tieline::solver::testing {
namespace {

Side unload(IslandEquations& equations, const Point& root, int fading_power) {
  constexpr double step_pu = 0.04;
  constexpr double widest_turn_pu = 0.3;
  // Not to the very end, where a plant behind a pure resistance, or a loop with no net reactance, makes a nose.
  constexpr double goal = 0.999;
  constexpr double flat_pu = 0.02;
  equations.set_fading_power(fading_power);
  Tracer tracer(equations, root, step_pu, goal - 1);
  const Tracer::End end = tracer.advance(goal, widest_turn_pu);
  if (end == Tracer::End::stalled) {
    return Side::doubtful;
  }
  // Beside a resonance the last of the way goes as a square root.
  if (end == Tracer::End::reached && equations.distance_from_flat_pu(tracer.point()) > flat_pu) {
    tracer.advance(1 - (1 - goal) / 100, 0);
  }
  if (end == Tracer::End::turned || equations.distance_from_flat_pu(tracer.point()) > flat_pu) {
    return Side::lower;
  }
  return tracer.turns().empty() ? Side::upper : Side::doubtful;
}

/// A load that only its capacitors make solvable has no root at all with half of both, so its two roots meet on the
/// way. With the load taken off first, the upper one runs to flat voltages.
Side unload(IslandEquations& equations, const Point& root) {
  constexpr int loads_first = 9;
  const Side together = unload(equations, root, 1);
  return together == Side::lower && unload(equations, root, loads_first) == Side::upper ? Side::upper : together;
}

int determinant_sign(IslandEquations& equations, const Point& point) {
  Coordinates unused;
  equations.evaluate(point);
  return equations.linearise(unused);
}

}  // namespace

Island::Island(const grid::Grid& whole_grid, Physics rules, const WholeNetwork& whole_network, const Slack& own_slack)
    : grid(whole_grid), physics(rules), network(whole_network), slack(own_slack) {
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (network.islands.of_bus[bus] == slack.island) {
      buses.push_back(bus);
    }
  }
}

std::pair<double, double> Island::voltage_range(const CentralState& state) const {
  const auto [lowest, highest] =
      std::ranges::minmax(buses | std::views::transform([&](int bus) { return state.vm[bus]; }));
  return {lowest, highest};
}

double Island::distance_pu(const CentralState& one, const CentralState& other) const {
  double squared = 0;
  for (const int bus : buses) {
    squared = std::max(squared, std::norm(one.vm[bus] - other.vm[bus] * std::polar(1.0, other.va[bus] - one.va[bus])));
  }
  return std::sqrt(squared);
}

double Island::move_pu(const CentralState& one, const CentralState& other) const {
  double move = 0;
  for (const int bus : buses) {
    move = std::max(move, std::abs(one.vm[bus] - other.vm[bus]));
  }
  for (const grid::Branch& branch : grid.branches) {
    const double twist = one.va[branch.from] - one.va[branch.to] - other.va[branch.from] + other.va[branch.to];
    move = has(branch) ? std::max(move, pu_per_rad * std::abs(std::remainder(twist, 2 * std::numbers::pi))) : move;
  }
  return move;
}

bool Island::has(const grid::Branch& branch) const {
  return network.islands.joins(branch, slack.island);
}

bool Island::is_regulated(const CentralState& state) const {
  return std::ranges::any_of(buses, [&](int bus) { return network.sites[bus].is_plant() && state.limit[bus] == 0; });
}

Side side_of(const Island& island, const CentralState& state) {
  if (island.slack.sharers.empty()) {
    return Side::doubtful;
  }
  IslandEquations equations(island.grid, island.network, island.slack);
  const Point root = equations.unload_from(state);
  if (equations.is_regulated(root)) {
    return unload(equations, root);
  }
  // With no voltage held there is no flat state to run to. So one bus is held where it is, and more reactive power
  // there must raise it, which it does if holding it leaves the determinant's sign alone.
  constexpr std::size_t most_plants = 4;
  const int sign = determinant_sign(equations, root);
  std::vector<int> nodes = equations.plants();
  nodes.resize(std::min(nodes.size(), most_plants));
  nodes.push_back(0);
  Side best = sign == 0 || equations.is_lone_bus() ? Side::doubtful : Side::lower;
  for (const int node : nodes) {
    equations.hold(node, root);
    if (best != Side::upper && !equations.is_lone_bus() && determinant_sign(equations, root) == sign) {
      best = std::max(best, unload(equations, root));
    }
  }
  return best;
}

Root::Root(const Island& island, CentralState solution)
    : state(std::move(solution)),
      side(side_of(island, state)),
      is_regulated(island.is_regulated(state)),
      has_headroom(std::abs(state.slack[island.slack.island]) <
                   island.slack.headroom(state.slack[island.slack.island]) + band_pu) {
  std::tie(lowest_pu, highest_pu) = island.voltage_range(state);
  is_plausible = lowest_pu > 0.25 && highest_pu < 1.5;
  has_line_past_right_angle = std::ranges::any_of(island.grid.branches, [&](const grid::Branch& branch) {
    const double shift = branch.circuit.shift_deg / 180 * std::numbers::pi;
    return island.has(branch) && std::cos(state.va[branch.from] - state.va[branch.to] - shift) < 0;
  });
}

std::string Root::description() const {
  return fmt::format(
      "between {:.3f} and {:.3f} pu{}{}{}", lowest_pu, highest_pu,
      side == Side::upper ? "" : (side == Side::lower ? ", on the lower branch" : ", on a doubtful branch"),
      is_regulated ? "" : ", with no voltage held",
      has_line_past_right_angle ? ", with a line past a right angle" : "");
}

}  // namespace tieline::solver::testing
