#include "solver_support/feeders.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "grid/model/outages.hpp"
#include "solver_support/dice.hpp"

namespace tieline::solver::testing {
namespace {

/// The source and the busbar of the feeders, with two lines between them.
constexpr int shared_buses = 2;
constexpr int shared_lines = 2;

void add_line(grid::Grid& grid, int from, int to, const grid::Circuit& circuit) {
  grid.branches.push_back({static_cast<int>(grid.branches.size()) + 1, from, to, circuit});
}

grid::Bus& add_bus(grid::Grid& grid) {
  return grid.buses.emplace_back(grid::Bus{.number = std::ssize(grid.buses) + 1, .base_kv = 20});
}

void add_unit(grid::Grid& grid, double pg_mw, double range_mvar, double vg_pu, double pmax_mw) {
  grid.buses.back().type = grid.generators.empty() ? grid::BusType::reference : grid::BusType::pv;
  grid.generators.push_back({.element = static_cast<int>(grid.generators.size()) + 1,
                             .bus = static_cast<int>(grid.buses.size()) - 1,
                             .pg_mw = pg_mw,
                             .qmax_mvar = range_mvar,
                             .qmin_mvar = -range_mvar,
                             .pmax_mw = pmax_mw});
  grid.generators.back().vg_pu = vg_pu;
}

/// The same `dice` give the same feeder, with its powers times `scale`.
void add_feeder(grid::Grid& grid, Dice dice, int count, double scale) {
  const int first = static_cast<int>(grid.buses.size());
  const double ratio = std::array{0.1, 0.5, 1.0, 2.0, 4.0, 10.0}.at(dice.below(6));
  const double size_mw = scale * dice.between(4, 30) / std::pow(count, 1.2);
  const double share_with_units = 0.25 * dice.below(3);
  const double share_compensated = dice.chance(0.3) ? 0.7 : 0;
  const auto draw_line = [&](double z_pu) {
    const double angle = std::atan2(1, ratio * dice.between(0.7, 1));
    return grid::Circuit{.r_pu = z_pu * std::cos(angle), .x_pu = z_pu * std::sin(angle)};
  };
  const auto draw_bus_before = [&](int bus) {
    const int earlier = bus - 1 - dice.below(std::min(bus - first + 1, 3));
    return earlier < first ? shared_buses - 1 : earlier;
  };
  for (int index = first; index < first + count; ++index) {
    grid::Bus& bus = add_bus(grid);
    bus.pd_mw = size_mw * dice.between(0.1, 0.7);
    bus.qd_mvar = bus.pd_mw * dice.between(0, 0.4);
    if (dice.chance(share_compensated)) {
      bus.qd_mvar = bus.pd_mw * dice.between(0.5, 2);
      bus.bs_mvar = bus.qd_mvar * dice.between(0.9, 1.3);
    }
    if (dice.chance(share_with_units)) {
      const double pg_mw = size_mw * dice.between(0.3, 3);
      const double range_mvar = pg_mw * std::array{0.1, 0.3, 0.5, 1.0}.at(dice.below(4));
      add_unit(grid, pg_mw, range_mvar, dice.between(1, 1.04), 1.5 * pg_mw);
    }
    const int from = draw_bus_before(index);
    add_line(grid, from, index, draw_line(dice.between(0.3, 2.5)));
  }
  for (int reserves = dice.below(3); reserves > 0; --reserves) {
    const int to = first + dice.below(count);
    const int from = dice.chance(0.5) ? shared_buses - 1 : draw_bus_before(to);
    add_line(grid, from, to, draw_line(dice.between(2, 10)));
  }
}

}  // namespace

RandomStudy feeder_study(int seed) {
  Dice dice(seed);
  RandomStudy study;
  grid::Grid& grid = study.grid;
  add_bus(grid).pd_mw = 500;
  add_unit(grid, 500, 9999, 1.03, 9999);
  add_bus(grid);
  for (int line = 0; line < shared_lines; ++line) {
    add_line(grid, 0, 1, {.r_pu = 0.002, .x_pu = 0.02});
  }
  const int twins = dice.chance(0.5) ? 1 : 2 + dice.below(3);
  const int count = 1 + dice.below(twins == 1 ? 24 : 5);
  const double unlikeness = dice.chance(0.3) ? 0 : dice.between(0, 0.05);
  const Dice of_a_feeder(dice.below(1U << 30));
  for (int twin = 0; twin < twins; ++twin) {
    add_feeder(grid, of_a_feeder, count, 1 - twin * unlikeness);
  }
  if (dice.chance(0.3)) {
    const double vm_pu = dice.between(0.25, 0.7);
    const double va_deg = dice.between(-60, 10);
    for (grid::Bus& bus : std::span(grid.buses).subspan(shared_buses)) {
      bus.vm_pu = vm_pu;
      bus.va_deg = va_deg;
    }
  }
  cut_at_random(grid, 1 + dice.below(3), seed);
  study.conditions.physics.slack = dice.chance(0.5) ? SlackRule::shared : SlackRule::reference;
  study.outages = grid::all_single_outages(grid);
  const int lines = (static_cast<int>(grid.branches.size()) - shared_lines) / twins;
  for (int line = 0; twins > 1 && line < lines; ++line) {
    grid::Outage tower{.id = "tower-" + std::to_string(line + 1)};
    for (int twin = 0; twin < twins; ++twin) {
      tower.branches.push_back(shared_lines + twin * lines + line);
    }
    const auto owner_of = [&](int branch) { return grid.buses[grid.branches[branch].from].area; };
    if (std::ranges::count(tower.branches, owner_of(tower.branches.front()), owner_of) == twins) {
      study.outages.push_back(std::move(tower));
    }
  }
  return study;
}

}  // namespace tieline::solver::testing
