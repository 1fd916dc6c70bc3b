#pragma once

// For the tests of the fast path's bounds: areas whose limits are just beyond their base solutions.

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "solver/batch/lane_area.hpp"
#include "solver/islands/settled_area.hpp"
#include "solver_support/random_controls.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

enum class Limit : std::uint8_t { none, flow, low_voltage, high_voltage, reactive, headroom, feeder };

/// Puts some limits of one kind just beyond the base solution.
inline void tighten(grid::Grid& grid, const AreaReport& base, Limit limit, std::mt19937& random) {
  const auto margin = [&](double least, double most) {
    return std::exp(std::uniform_real_distribution(std::log(least), std::log(most))(random));
  };
  const auto is_picked = [&](Limit kind) { return limit == kind && random() % 4 == 0; };
  for (const BusReport& row : base.buses) {
    grid::Bus& bus = *std::ranges::find(grid.buses, row.bus, &grid::Bus::number);
    bus.vmin_pu = is_picked(Limit::low_voltage) ? row.vm_pu - margin(1e-5, 1e-2) : bus.vmin_pu;
    bus.vmax_pu = is_picked(Limit::high_voltage) ? row.vm_pu + margin(1e-5, 1e-2) : bus.vmax_pu;
  }
  for (const BranchReport& row : base.branches) {
    if (is_picked(Limit::flow)) {
      std::ranges::find(grid.branches, row.element, &grid::Branch::element)->circuit.ratings = {
          std::max(std::abs(row.from_mva), std::abs(row.to_mva)) + margin(1e-2, 10)};
    }
  }
  for (const GeneratorReport& row : base.generators) {
    grid::Generator& unit = *std::ranges::find(grid.generators, row.element, &grid::Generator::element);
    if (is_picked(Limit::reactive)) {
      // On the near side of its output, the limit puts the plant just off its setpoint.
      unit.qmax_mvar = std::max(unit.qmin_mvar, row.power_mva.imag() + (random() % 2 == 0 ? 1 : -1) * margin(1e-2, 3));
    }
    if (is_picked(Limit::headroom)) {
      unit.pmin_mw = std::min(unit.pg_mw, row.power_mva.real()) - margin(1e-3, 0.3);
    }
  }
}

/// A load of kilowatts hangs on every tenth bus, and its line is as weak as that allows.
inline void add_feeders(grid::Grid& grid) {
  for (int bus = 0, count = static_cast<int>(grid.buses.size()); bus < count; bus += 10) {
    enlarge(grid, bus, 1);
    grid.buses.back().pd_mw = 0.03;
    grid.branches.back().circuit.x_pu = 1000;
  }
}

/// The largest multiple of `direction` that `holds`.
inline std::vector<double> edge_along(const std::vector<double>& direction,
                                      const std::function<bool(const std::vector<double>&)>& holds) {
  std::vector<double> edge(direction.size());
  for (double size = 0, step = 0.5; step > 1e-9; step /= 2) {
    std::vector<double> boundary = direction;
    std::ranges::for_each(boundary, [&](double& value) { value *= size + step; });
    if (holds(boundary)) {
      size += step;
      edge = std::move(boundary);
    }
  }
  return edge;
}

/// Some inputs or all, of sizes that differ widely, and a common turn.
inline std::vector<double> random_direction(const LaneArea& area, std::mt19937& random) {
  std::normal_distribution<double> normal;
  std::vector<double> direction(2 * area.live_ties.size() + 1);
  const double turn = normal(random);
  const auto one_in = 1 + random() % direction.size();
  for (std::size_t row = 0; row < direction.size(); ++row) {
    direction[row] = (random() % one_in == 0 ? 0.02 * normal(random) * std::exp(normal(random)) : 0) +
                     (row % 2 == 0 && row + 1 < direction.size() ? turn : 0);
  }
  return direction;
}

/// Visits each area with a tie, of thirty random networks.
inline void for_each_tight_area(Limit limit, bool has_controls,
                                const std::function<void(const LaneArea&, std::mt19937&)>& visit) {
  for (int seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    grid::Grid grid = random_grid(20 + 3 * seed, seed);
    cut_at_random(grid, 2 + seed % 4, seed);
    if (limit == Limit::feeder) {
      add_feeders(grid);
    }
    grid = has_controls ? with_random_controls(grid, seed).grid : grid;
    if (const auto loose = Federation(grid, {}).solve(); loose->base().refusal() == peer::REASON_NONE) {
      tighten(grid, loose->report(), limit, random);
    }
    const auto solve = Federation(grid, {}).solve_base();
    for (const auto& [id, center] : solve->centers()) {
      const auto* island = center.bases.empty() ? nullptr : dynamic_cast<const SettledArea&>(*center.bases[0]).find(0);
      if (island != nullptr && !island->base->lanes()->live_ties.empty()) {
        visit(*island->base->lanes(), random);
      }
    }
  }
}

}  // namespace tieline::solver::testing
