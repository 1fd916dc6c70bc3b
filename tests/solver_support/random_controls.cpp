#include "solver_support/random_controls.hpp"

#include <set>
#include "solver_support/dice.hpp"

namespace tieline::solver::testing {
namespace {

void add_branch(grid::Grid& grid, int from, int to, double x_pu) {
  grid.branches.push_back({grid.branches.back().element + 1, from, to, {.r_pu = x_pu / 30, .x_pu = x_pu}});
}

int add_bus_behind(grid::Grid& grid, int near, double x_pu) {
  const int bus = static_cast<int>(grid.buses.size());
  const grid::Bus like = grid.buses[near];
  grid.buses.push_back({.number = 10'000'000 + bus,
                        .area = like.area,
                        .vm_pu = like.vm_pu,
                        .va_deg = like.va_deg,
                        .base_kv = like.base_kv});
  add_branch(grid, bus, near, x_pu);
  return bus;
}

void move_behind_transformer(grid::Grid& grid, grid::Generator& unit, Dice& dice) {
  const int regulated = unit.control.regulated_bus = unit.bus;
  const double x_pu = dice.between(0.05, 0.12) * grid.base_mva / std::max({unit.pmax_mw, 2 * unit.qmax_mvar, 50.0});
  const int near = dice.chance(0.25) ? add_bus_behind(grid, regulated, x_pu / 2) : regulated;
  unit.bus = add_bus_behind(grid, near, x_pu);
  if (const auto line = std::ranges::find(grid.branches, regulated, &grid::Branch::from);
      near != regulated && line != grid.branches.end() && dice.chance(0.5)) {
    add_branch(grid, near, line->to, 3 * x_pu + 0.1);
  }
}

void add_compensator(grid::Grid& grid, int bus, Dice& dice) {
  grid::Generator unit{.element = grid.generators.back().element + 1,
                       .bus = bus,
                       .qmax_mvar = dice.between(3, 40),
                       .qmin_mvar = dice.between(-30, -2),
                       .vg_pu = grid.buses[bus].vm_pu + dice.between(-0.005, 0.025),
                       .control = {.compensator = true}};
  if (grid.buses[bus].type == grid::BusType::pq && dice.chance(0.6) &&
      std::ranges::none_of(grid.generators,
                           [bus](const grid::Generator& other) { return other.control.regulated_bus == bus; })) {
    unit.control.slope_pu = dice.between(0.005, 0.1);
  }
  if (dice.chance(0.4)) {
    move_behind_transformer(grid, unit, dice);
  }
  grid.generators.push_back(unit);
}

grid::Draft with_compensators_and_loads(grid::Grid grid, const grid::Grid& plain, Dice& dice,
                                        const std::set<int>& unregulated = {}) {
  for (int bus = 0; bus < std::ssize(plain.buses); ++bus) {
    if (dice.chance(std::max(0.005, 3.0 / static_cast<double>(plain.buses.size()))) && !unregulated.contains(bus)) {
      add_compensator(grid, bus, dice);
    }
  }
  grid::Draft draft = named(grid);
  for (int index = 0; index < std::ssize(plain.buses); ++index) {
    if (grid::Bus& bus = draft.grid.buses[index]; dice.chance(0.7)) {
      draft.equipment->loads.push_back({index + 1, index, std::exchange(bus.pd_mw, 0), std::exchange(bus.qd_mvar, 0),
                                        true, dice.between(0, 0.7), dice.between(0, 0.3), dice.between(0, 0.5),
                                        dice.between(0, 0.5)});
    }
  }
  return draft;
}

}  // namespace

grid::Draft named(const grid::Grid& plain) {
  grid::Draft draft;
  draft.grid = plain;
  draft.grid.names = draft.names;
  draft.grid.equipment = draft.equipment;
  for (const grid::TableSchema& table : grid::schema()) {
    table.resize(draft, table.size(draft.grid));
  }
  for (auto control = draft.equipment->units.begin(); grid::Generator & unit : draft.grid.generators) {
    unit.regulates = plain.buses[unit.bus].type != grid::BusType::pq || unit.control != grid::UnitControl{};
    *control++ = std::exchange(unit.control, {});
  }
  return draft;
}

grid::Draft with_random_controls(const grid::Grid& plain, std::uint64_t seed) {
  Dice dice(~seed);
  grid::Grid grid = plain;
  for (grid::Generator& unit : grid.generators) {
    if (grid.buses[unit.bus].type != grid::BusType::pq) {
      unit.control.key = unit.bus % 3 == 0 ? dice.between(10, 90) : 0;
      if (dice.chance(0.7)) {
        move_behind_transformer(grid, unit, dice);
      }
    }
  }
  return with_compensators_and_loads(std::move(grid), plain, dice);
}

grid::Draft with_usual_controls(const grid::Grid& plain, std::uint64_t seed) {
  Dice dice(seed);
  std::vector<std::set<int>> neighbours(plain.buses.size());
  // Nobody regulates a star point, or a bus inside a compensated line.
  std::set<int> unregulated;
  for (const grid::Branch& branch : plain.branches) {
    if (branch.circuit.x_pu < 0) {
      unregulated.insert({branch.from, branch.to});
    }
    if (branch.circuit.in_service) {
      neighbours[branch.from].insert(branch.to);
      neighbours[branch.to].insert(branch.from);
    }
  }
  grid::Grid grid = plain;
  for (grid::Generator& unit : grid.generators) {
    if (const grid::Bus& own = plain.buses[unit.bus];
        own.type != grid::BusType::pq && neighbours[unit.bus].size() == 1) {
      if (const int far = *neighbours[unit.bus].begin();
          plain.buses[far].area == own.area && neighbours[far].size() > 1 && !unregulated.contains(far)) {
        unit.control.regulated_bus = far;
        unit.vg_pu = plain.buses[far].vm_pu;
      }
    }
  }
  return with_compensators_and_loads(std::move(grid), plain, dice, unregulated);
}

RandomStudy controlled_study(int seed, int areas, bool tame) {
  grid::Grid plain = random_grid(8 + seed % 33, seed);
  for (grid::Branch& branch : plain.branches) {
    branch.circuit.x_pu = tame && branch.circuit.x_pu < 0.01 ? 0.01 : branch.circuit.x_pu;
  }
  cut_at_random(plain, areas, seed);
  grid::Grid grid = with_random_controls(plain, seed).grid;
  std::vector<grid::Outage> outages = single_and_busbar_outages(grid);
  return {std::move(grid), std::move(outages), {.physics = {.q_limits = seed % 11 != 0}, .replicas = 1 + seed % 2}};
}

}  // namespace tieline::solver::testing
