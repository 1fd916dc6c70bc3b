#include "solver_support/random_grids.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <string>

#include "grid/model/outages.hpp"
#include "solver_support/dice.hpp"

namespace tieline::solver::testing {
namespace {

grid::Circuit random_circuit(Dice& dice) {
  grid::Circuit circuit{.x_pu = dice.between(0.02, 0.15), .b_pu = dice.between(0, 0.06)};
  circuit.r_pu = circuit.x_pu * dice.between(0.02, 0.3);
  circuit.ratings = {dice.chance(0.8) ? dice.between(40, 150) : 0, 0, dice.chance(0.5) ? dice.between(60, 180) : 0};
  const int kind = dice.below(25);
  if (kind < 4) {
    circuit.tap = dice.between(0.95, 1.05);
  } else if (kind == 4) {
    circuit.shift_deg = dice.between(-6, 6);
  } else if (kind == 5) {
    circuit = {.x_pu = dice.between(-0.012, -0.004)};
  } else if (kind == 6) {
    circuit = {.x_pu = dice.chance(0.5) ? 0 : 1e-4};
  }
  return circuit;
}

void add_units(grid::Grid& grid, Dice& dice) {
  double load_mw = 0;
  double scheduled_mw = 0;
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    load_mw += grid.buses[bus].pd_mw;
    const bool has_plant = grid.buses[bus].type != grid::BusType::pq || dice.chance(0.05);
    for (int count = has_plant ? 1 + dice.below(2) : 0; count > 0; --count) {
      const grid::Generator unit{.element = static_cast<int>(grid.generators.size()) + 1,
                                 .bus = bus,
                                 .pg_mw = dice.between(10, 100),
                                 .qg_mvar = dice.between(-2, 5),
                                 .qmax_mvar = dice.between(8, 80),
                                 .qmin_mvar = dice.between(-40, -3),
                                 .vg_pu = dice.between(1, 1.04),
                                 .in_service = grid.buses[bus].type == grid::BusType::reference || dice.chance(0.9)};
      grid.generators.push_back(unit);
      scheduled_mw += unit.in_service ? unit.pg_mw : 0;
    }
  }
  const double scale = dice.between(0.95, 1.08) * load_mw / scheduled_mw;
  for (grid::Generator& unit : grid.generators) {
    unit.pg_mw *= scale;
    unit.pmax_mw = unit.pg_mw * (dice.chance(0.3) ? 1 : dice.between(1, 1.8));
    unit.pmin_mw = unit.pg_mw * (dice.chance(0.2) ? 1 : dice.between(0, 0.8));
  }
}

/// Makes a second island of `other`, which may lack a reference bus.
void append(grid::Grid& grid, const grid::Grid& other, Dice& dice) {
  const int offset = static_cast<int>(grid.buses.size());
  const bool keeps_reference = dice.chance(0.6);
  for (grid::Bus bus : other.buses) {
    bus.number += 3 * offset;
    bus.type = bus.type == grid::BusType::reference && !keeps_reference ? grid::BusType::pv : bus.type;
    grid.buses.push_back(bus);
  }
  for (grid::Generator unit : other.generators) {
    unit.element = static_cast<int>(grid.generators.size()) + 1;
    unit.bus += offset;
    grid.generators.push_back(unit);
  }
  for (const grid::Branch& branch : other.branches) {
    grid.branches.push_back(
        {static_cast<int>(grid.branches.size()) + 1, branch.from + offset, branch.to + offset, branch.circuit});
  }
}

void add_dc_line(grid::Grid& grid, Dice& dice) {
  const int count = static_cast<int>(grid.buses.size());
  const int from = dice.below(count);
  const int to = (from + 1 + dice.below(count - 1)) % count;
  const double flow_mw = dice.between(-10, 25);
  grid::DcTerminal terminal{.element = static_cast<int>(grid.dc_terminals.size()) / 2 + 1,
                            .in_service = dice.chance(0.9),
                            .loss0_mw = dice.between(0, 0.5),
                            .loss1 = dice.between(0, 0.03)};
  for (const grid::DcEnd end : {grid::DcEnd::from, grid::DcEnd::to}) {
    terminal.bus = end == grid::DcEnd::from ? from : to;
    terminal.end = end;
    terminal.vm_pu = dice.between(1, 1.04);
    terminal.qmin_mvar = dice.between(-20, -1);
    terminal.qmax_mvar = dice.between(1, 20);
    terminal.set_flow(flow_mw);
    grid.dc_terminals.push_back(terminal);
  }
}

/// As other authors write their cases: loads as units and units as loads, a reference unit with no schedule, equal
/// units, several reference buses, no voltage limits.
void vary_conventions(grid::Grid& grid, Dice& dice) {
  const double common_pmax_mw =
      dice.chance(0.3) ? std::ranges::max(grid.generators, {}, &grid::Generator::pmax_mw).pmax_mw : 0;
  const bool unscheduled = dice.chance(0.3);
  for (grid::Generator& unit : grid.generators) {
    unit.pmax_mw = dice.chance(0.5) ? std::max(unit.pmax_mw, common_pmax_mw) : unit.pmax_mw;
    if (unscheduled && grid.buses[unit.bus].type == grid::BusType::reference) {
      unit.pg_mw = unit.pmin_mw = 0;
    }
  }
  for (int index = 0; index < std::ssize(grid.buses); ++index) {
    grid::Bus& bus = grid.buses[index];
    const int kind = dice.below(30);
    if (kind == 0) {
      bus.pd_mw *= -0.5;
    } else if (kind == 1 && bus.type == grid::BusType::pq) {
      grid.generators.push_back({.element = static_cast<int>(grid.generators.size()) + 1,
                                 .bus = index,
                                 .pg_mw = -bus.pd_mw,
                                 .pmin_mw = -bus.pd_mw});
      bus.pd_mw = 0;
    } else if (kind < 4 && bus.type == grid::BusType::pv) {
      bus.type = grid::BusType::reference;
    } else if (kind == 4) {
      bus.vmax_pu = bus.vmin_pu = 0;
    }
  }
}

void add_features(grid::Grid& grid, int seed) {
  Dice dice(~static_cast<std::uint64_t>(seed));
  for (int island = 1; island < 3 && dice.chance(0.5); ++island) {
    append(grid, random_grid(2 + dice.below(10), dice.below(1 << 30)), dice);
  }
  for (int line = 0; line < 3 && dice.chance(0.5); ++line) {
    add_dc_line(grid, dice);
  }
  vary_conventions(grid, dice);
  const double scale = std::array{0.01, 1.0, 10.0}[dice.below(3)];
  grid.base_mva *= scale;
  for (grid::Branch& branch : grid.branches) {
    branch.circuit.r_pu *= scale;
    branch.circuit.x_pu *= scale;
    branch.circuit.b_pu /= scale;
  }
}

}  // namespace

void cut_at_random(grid::Grid& grid, int areas, std::uint64_t seed) {
  Dice dice(seed);
  std::vector<std::vector<int>> neighbours(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    neighbours[branch.from].push_back(branch.to);
    neighbours[branch.to].push_back(branch.from);
  }
  std::vector<std::pair<int, int>> frontier;
  for (int area = 1; area <= areas; ++area) {
    frontier.emplace_back(dice.below(grid.buses.size()), area);
  }
  for (grid::Bus& bus : grid.buses) {
    bus.area = 0;
  }
  while (!frontier.empty()) {
    std::swap(frontier[dice.below(frontier.size())], frontier.back());
    const auto [bus, area] = frontier.back();
    frontier.pop_back();
    if (grid.buses[bus].area == 0) {
      grid.buses[bus].area = area;
      for (const int other : neighbours[bus]) {
        frontier.emplace_back(other, area);
      }
    }
  }
  for (grid::Bus& bus : grid.buses) {
    if (bus.area == 0 || dice.below(grid.buses.size()) < areas) {
      bus.area = 1 + dice.below(areas);
    }
  }
}

grid::Grid random_grid(int bus_count, std::uint64_t seed) {
  Dice dice(seed);
  grid::Grid grid;
  const double loading = dice.between(0.4, 1.6);
  for (int bus = 0; bus < bus_count; ++bus) {
    grid.buses.push_back({.number = 3 * bus + 1 + dice.below(3),
                          .type = dice.chance(0.35) ? grid::BusType::pv : grid::BusType::pq,
                          .pd_mw = loading * dice.between(1, 40),
                          .qd_mvar = loading * dice.between(-2, 12),
                          .bs_mvar = dice.chance(0.1) ? dice.between(-10, 20) : 0,
                          .base_kv = 220,
                          .vmax_pu = 1.05,
                          .vmin_pu = 0.96});
  }
  grid.buses[dice.below(bus_count)].type = grid::BusType::reference;
  if (grid::Bus& bus = grid.buses[dice.below(bus_count)]; bus.type == grid::BusType::pq && dice.chance(0.3)) {
    bus.type = grid::BusType::isolated;
  }
  for (int bus = 1; bus < bus_count; ++bus) {
    for (int count = dice.chance(0.6) ? 2 : 1; count > 0; --count) {
      grid::Branch branch{static_cast<int>(grid.branches.size()) + 1, bus, bus - 1 - dice.below(std::min(bus, 8)),
                          random_circuit(dice)};
      branch.circuit.in_service = dice.chance(0.98);
      if (dice.chance(0.5)) {
        std::swap(branch.from, branch.to);
      }
      grid.branches.push_back(branch);
    }
  }
  add_units(grid, dice);
  return grid;
}

void add_stiff_links(grid::Grid& grid, std::uint64_t seed) {
  Dice dice(seed * 5 + 2);
  std::vector<bool> is_linked(grid.buses.size());
  for (auto& [element, from, to, circuit] : grid.branches) {
    const bool ends_at_unit = std::ranges::any_of(
        grid.generators, [&](const grid::Generator& unit) { return unit.bus == from || unit.bus == to; });
    if (ends_at_unit && !(is_linked[from] && is_linked[to]) && dice.chance(1.0 / 3)) {
      circuit = {.x_pu = std::array{0.0, 1e-6, 1e-5}[dice.below(3)] * grid.base_mva / 100};
      is_linked[from] = is_linked[to] = true;
    }
  }
}

void enlarge(grid::Grid& grid, int bus, int added) {
  for (int count = 0; count < added; ++count) {
    grid.buses.push_back({.number = 100000 + static_cast<int>(grid.buses.size()),
                          .area = grid.buses[bus].area,
                          .base_kv = grid.buses[bus].base_kv});
    const int element = static_cast<int>(grid.branches.size()) + 1;
    grid.branches.push_back({element, bus, static_cast<int>(grid.buses.size()) - 1, {.x_pu = 0.1}});
  }
}

grid::Outage busbar_outage(const grid::Grid& grid, int bus) {
  grid::Outage outage{.id = "busbar-" + std::to_string(grid.buses.at(bus).number)};
  for (int branch = 0; branch < std::ssize(grid.branches); ++branch) {
    if (grid.branches[branch].from == bus || grid.branches[branch].to == bus) {
      outage.branches.push_back(branch);
    }
  }
  return outage;
}

std::vector<grid::Outage> single_and_busbar_outages(const grid::Grid& grid) {
  std::vector<grid::Outage> outages = grid::all_single_outages(grid);
  for (int bus = 0; bus < std::ssize(grid.buses); bus += 3) {
    outages.push_back(busbar_outage(grid, bus));
  }
  return outages;
}

grid::Snapshot drifted(const grid::Grid& grid, grid::Snapshot snapshot, std::uint64_t seed) {
  using grid::Field;
  const grid::Grid stated = grid::with_snapshot(grid, snapshot);
  Dice dice(seed);
  std::map<int, double> shifts;
  for (const grid::Bus& bus : grid.buses) {
    shifts.try_emplace(bus.area, dice.between(-0.005, 0.005));
  }
  std::erase_if(snapshot.readings, [](const grid::Reading& each) {
    return each.field == Field::bus_pd || each.field == Field::bus_qd || each.field == Field::gen_pg;
  });
  const auto drift = [&](Field field, int index, int bus, double value) {
    snapshot.readings.push_back({field, index, value * (1 + shifts[grid.buses[bus].area] + dice.between(-0.01, 0.01))});
  };
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    drift(Field::bus_pd, bus, bus, stated.buses[bus].pd_mw);
    drift(Field::bus_qd, bus, bus, stated.buses[bus].qd_mvar);
  }
  for (int unit = 0; unit < std::ssize(grid.generators); ++unit) {
    drift(Field::gen_pg, unit, grid.generators[unit].bus, stated.generators[unit].pg_mw);
  }
  std::ranges::sort(snapshot.readings, {}, [](const grid::Reading& each) { return std::pair(each.field, each.index); });
  return snapshot;
}

RandomStudy random_study(int seed, int more_buses) {
  grid::Grid grid = random_grid(4 + seed % 37 + more_buses, seed);
  if (seed >= first_seed_with_features) {
    add_features(grid, seed);
  }
  cut_at_random(grid, 1 + seed % 7, seed);
  std::vector<grid::Outage> outages = single_and_busbar_outages(grid);
  return {std::move(grid),
          std::move(outages),
          {.physics = {seed % 5 == 0 ? SlackRule::reference : SlackRule::shared, seed % 11 != 0},
           .replicas = 1 + seed % 3,
           .threads = 1 + seed % 4 / 2,
           .lanes = seed % 2 == 0}};
}

}  // namespace tieline::solver::testing
