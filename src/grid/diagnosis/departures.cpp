#include "grid/diagnosis/departures.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numbers>
#include <queue>

#include "grid/diagnosis/dc_loading.hpp"
#include "grid/model/fields.hpp"

namespace tieline::grid {
namespace {

constexpr std::size_t most_departures = 5;
/// Beside one mistake, the ordinary movement of other values would only distract.
constexpr double least_share_of_largest = 0.2;

/// A unit's transient reactance, on its own rating.
constexpr double unit_reactance_pu = 0.2;
/// The short-circuit power that is assumed behind a tie.
constexpr double neighbour_mva = 10'000;
/// What switching a branch does cannot be told without a power flow. It ranks above the movement of loads and taps from
/// one snapshot to the next, and below any error in them that could leave a network without a solution.
constexpr double switching_effect_pu = 0.1;
/// Sound taps and setpoints are nearer to 1, and few sound branches have more across them.
constexpr double least_extreme_pu = 0.25;

/// By bus, how far one MVA drawn there moves its voltage: the impedance of the shortest path to a running unit or a
/// closed tie. That overstates a mesh's by a small factor, and needs no solution. It is 0 where nothing feeds the bus.
std::vector<double> sensitivities_pu_per_mva(const Grid& grid) {
  using Reached = std::pair<double, BusIndex>;
  const auto length = [&](const Circuit& circuit) { return std::hypot(circuit.r_pu, circuit.x_pu) / grid.base_mva; };
  std::vector<std::vector<Reached>> neighbours(grid.buses.size());
  for (const Branch& branch : grid.branches) {
    if (branch.circuit.in_service) {
      neighbours[branch.from].emplace_back(length(branch.circuit), branch.to);
      neighbours[branch.to].emplace_back(length(branch.circuit), branch.from);
    }
  }
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> frontier;
  for (const Generator& unit : grid.generators) {
    if (unit.in_service) {
      frontier.emplace(unit_reactance_pu / rating_mw(unit), unit.bus);
    }
  }
  for (const HalfTie& tie : grid.ties) {
    if (tie.circuit.in_service) {
      frontier.emplace(1 / neighbour_mva + length(tie.circuit), tie.bus);
    }
  }
  std::vector<double> sensitivities(grid.buses.size());
  while (!frontier.empty()) {
    const auto [distance, bus] = frontier.top();
    frontier.pop();
    if (sensitivities[bus] == 0 && grid.buses[bus].type != BusType::isolated) {
      sensitivities[bus] = distance;
      for (const auto& [step, next] : neighbours[bus]) {
        frontier.emplace(distance + step, next);
      }
    }
  }
  return sensitivities;
}

double ratio_effect_pu(double value, double usual) {
  constexpr double least_ratio = std::numeric_limits<double>::epsilon();
  return std::abs(std::log(std::max(value, least_ratio) / std::max(usual, least_ratio)));
}

const Circuit& circuit_at(const Grid& grid, std::size_t position) {
  return position < grid.branches.size() ? grid.branches[position].circuit
                                         : grid.ties[position - grid.branches.size()].circuit;
}

class Comparison {
 public:
  Comparison(const Grid& grid, const Grid& usual)
      : grid_(grid), usual_(usual), sensitivities_(sensitivities_pu_per_mva(grid)) {}

  std::vector<Departure> all() && {
    Numbering buses(usual_, Table::bus);
    for (BusIndex index = 0; index < std::ssize(grid_.buses); ++index) {
      const auto before = buses.find(grid_.buses[index].number);
      compare(index, grid_.buses[index], before ? usual_.buses[*before] : Bus());
    }
    compare_units();
    Numbering branches(usual_, Table::branch);
    const auto compare_circuits = [&](BusIndex bus, std::int32_t element, const Circuit& circuit) {
      const auto before = branches.find(element);
      compare(bus, element, circuit, before ? circuit_at(usual_, *before) : Circuit());
      if (before && circuit.in_service) {
        compare_impedances(bus, element, circuit, circuit_at(usual_, *before));
      }
    };
    for (const Branch& branch : grid_.branches) {
      compare_circuits(branch.from, branch.element, branch.circuit);
      const auto before = branches.find(branch.element);
      if (before && *before < std::ssize(usual_.branches) && branch.circuit.in_service) {
        compare_place(branch.from, usual_.branches[*before].from, Table::branch, branch.element, "fbus");
        compare_place(branch.to, usual_.branches[*before].to, Table::branch, branch.element, "tbus");
      }
    }
    for (const HalfTie& tie : grid_.ties) {
      compare_circuits(tie.bus, tie.element, tie.circuit);
      const auto before = std::ranges::find(usual_.ties, tie.id, &HalfTie::id);
      if (before != usual_.ties.end() && tie.circuit.in_service) {
        compare_place(tie.bus, before->bus, Table::branch, tie.element, tie.from_end ? "fbus" : "tbus");
      }
    }
    for (const DcTerminal& terminal : grid_.dc_terminals) {
      const auto before = std::ranges::find_if(usual_.dc_terminals, [&](const DcTerminal& other) {
        return other.element == terminal.element && other.end == terminal.end;
      });
      compare(terminal, before != usual_.dc_terminals.end() ? *before : DcTerminal());
    }
    find_removed(usual_.generators, Table::gen, &Generator::bus,
                 [](const Generator& row) { return row.in_service && !row.is_outsider; });
    find_removed(usual_.branches, Table::branch, &Branch::from,
                 [](const Branch& row) { return row.circuit.in_service; });
    return std::move(found_);
  }

 private:
  void compare_units() {
    Numbering units(usual_, Table::gen);
    for (const Generator& unit : grid_.generators) {
      if (unit.is_outsider) {
        continue;
      }
      const auto before = units.find(unit.element);
      compare(unit, before ? usual_.generators[*before] : Generator());
      if (before && unit.in_service) {
        compare_place(unit.bus, usual_.generators[*before].bus, Table::gen, unit.element, "bus");
      }
    }
  }

  void add(BusIndex bus, Field field, std::int64_t element, double value, double usual, double effect_pu) {
    add({grid_.buses[bus].number, name(info(field).table), element, info(field).name, value, usual, effect_pu});
  }

  void add(const Departure& departure) {
    if (departure.value != departure.usual && departure.effect_pu > 0) {
      found_.push_back(departure);
    }
  }

  /// A row that the model has lost counts as switched off.
  template <typename Row, typename InService>
  void find_removed(const std::vector<Row>& rows, Table table, BusIndex Row::* bus, InService in_service) {
    Numbering present(grid_, table);
    for (const Row& row : rows) {
      if (std::invoke(in_service, row) && !present.find(row.element)) {
        add({usual_.buses[row.*bus].number, name(table), row.element, "status", 0, 1, switching_effect_pu});
      }
    }
  }

  void compare_place(BusIndex bus, BusIndex before, Table table, std::int32_t element, std::string_view field) {
    const std::int64_t number = grid_.buses[bus].number;
    add({number, name(table), element, field, static_cast<double>(number),
         static_cast<double>(usual_.buses[before].number), switching_effect_pu});
  }

  /// On today's base. A wholly different impedance does about what switching the branch does.
  void compare_impedances(BusIndex bus, std::int32_t element, const Circuit& circuit, const Circuit& before) {
    const double rebased = grid_.base_mva / usual_.base_mva;
    const auto change = [&](std::string_view field, double value, double usual, double effect_per_pu) {
      constexpr double rounding = 1e-6;
      if (const double moved = std::abs(value - usual); moved > rounding * std::abs(usual)) {
        add({grid_.buses[bus].number, name(Table::branch), element, field, value, usual, moved * effect_per_pu});
      }
    };
    const double larger_pu =
        std::max(std::hypot(circuit.r_pu, circuit.x_pu), rebased * std::hypot(before.r_pu, before.x_pu));
    if (larger_pu > 0) {
      change("r", circuit.r_pu, before.r_pu * rebased, switching_effect_pu / larger_pu);
      change("x", circuit.x_pu, before.x_pu * rebased, switching_effect_pu / larger_pu);
    }
    change("b", circuit.b_pu, before.b_pu / rebased, grid_.base_mva * sensitivities_[bus]);
  }

  void compare(BusIndex index, const Bus& bus, const Bus& before) {
    const auto power = [&](Field field, double Bus::* member) {
      add(index, field, bus.number, bus.*member, before.*member,
          std::abs(bus.*member - before.*member) * sensitivities_[index]);
    };
    power(Field::bus_pd, &Bus::pd_mw);
    power(Field::bus_qd, &Bus::qd_mvar);
    power(Field::bus_gs, &Bus::gs_mw);
    power(Field::bus_bs, &Bus::bs_mvar);
    add({bus.number, name(Table::bus), bus.number, "type", static_cast<double>(bus.type),
         static_cast<double>(before.type), switching_effect_pu});
  }

  void compare(const Generator& unit, const Generator& before) {
    const double sensitivity = sensitivities_[unit.bus];
    add(unit.bus, Field::gen_status, unit.element, unit.in_service ? 1 : 0, before.in_service ? 1 : 0,
        switching_effect_pu * std::min(1.0, rating_mw(unit) * sensitivity / unit_reactance_pu));
    if (!unit.in_service) {
      return;
    }
    const auto change = [&](Field field, double Generator::* member, double effect_pu) {
      add(unit.bus, field, unit.element, unit.*member, before.*member, effect_pu);
    };
    change(Field::gen_vg, &Generator::vg_pu, ratio_effect_pu(unit.vg_pu, before.vg_pu));
    change(Field::gen_pg, &Generator::pg_mw, std::abs(unit.pg_mw - before.pg_mw) * sensitivity);
    change(Field::gen_qg, &Generator::qg_mvar, std::abs(unit.qg_mvar - before.qg_mvar) * sensitivity);
    // Only a limit that has tightened does harm, and only within what the unit could make.
    const auto limit = [&](Field field, double Generator::* member, double outward) {
      const double reach_mva = std::min(outward * before.*member, rating_mw(before));
      change(field, member, (reach_mva - outward * unit.*member) * sensitivity);
    };
    limit(Field::gen_pmax, &Generator::pmax_mw, 1);
    limit(Field::gen_pmin, &Generator::pmin_mw, -1);
    limit(Field::gen_qmax, &Generator::qmax_mvar, 1);
    limit(Field::gen_qmin, &Generator::qmin_mvar, -1);
  }

  void compare(const DcTerminal& terminal, const DcTerminal& before) {
    const double sensitivity = sensitivities_[terminal.bus];
    add(terminal.bus, Field::dcline_status, terminal.element, terminal.in_service ? 1 : 0, before.in_service ? 1 : 0,
        std::abs(terminal.p_mw) * sensitivity);
    if (terminal.in_service) {
      add(terminal.bus, Field::dcline_pf, terminal.element, terminal.flow_mw(), before.flow_mw(),
          std::abs(terminal.p_mw - before.p_mw) * sensitivity);
    }
    if (terminal.in_service && terminal.vm_pu > 0 && before.vm_pu > 0) {
      add(terminal.bus, terminal.end == DcEnd::from ? Field::dcline_vf : Field::dcline_vt, terminal.element,
          terminal.vm_pu, before.vm_pu, ratio_effect_pu(terminal.vm_pu, before.vm_pu));
    }
  }

  void compare(BusIndex bus, std::int32_t element, const Circuit& circuit, const Circuit& before) {
    add(bus, Field::branch_status, element, circuit.in_service ? 1 : 0, before.in_service ? 1 : 0, switching_effect_pu);
    if (circuit.in_service) {
      const double turn_rad = std::remainder(circuit.shift_deg - before.shift_deg, 360) * std::numbers::pi / 180;
      add(bus, Field::branch_tap, element, circuit.tap, before.tap, ratio_effect_pu(circuit.tap, before.tap));
      add(bus, Field::branch_shift, element, circuit.shift_deg, before.shift_deg, std::abs(turn_rad));
    }
  }

  const Grid& grid_;
  const Grid& usual_;
  std::vector<double> sensitivities_;
  std::vector<Departure> found_;
};

/// The grid without what could be mistyped in it, but for its impedances and what its units make.
Grid unloaded(Grid grid) {
  for (Bus& bus : grid.buses) {
    bus.pd_mw = bus.qd_mvar = bus.gs_mw = bus.bs_mvar = 0;
  }
  for (Generator& unit : grid.generators) {
    unit.vg_pu = unit.vg_pu == 0 || grid.buses[unit.bus].type == BusType::pq ? unit.vg_pu : 1;
    unit.pg_mw = std::min(unit.pg_mw, std::max(unit.pmax_mw, 0.0));
  }
  const auto make_plain = [](Circuit& circuit) {
    constexpr double largest_shift_deg = 60;
    circuit.b_pu = 0;
    circuit.tap = 1;
    circuit.shift_deg = std::abs(std::remainder(circuit.shift_deg, 360)) > largest_shift_deg ? 0 : circuit.shift_deg;
  };
  std::ranges::for_each(grid.branches, make_plain, &Branch::circuit);
  std::ranges::for_each(grid.ties, make_plain, &HalfTie::circuit);
  return grid;
}

/// The values that are extreme by themselves.
std::vector<Departure> extremes(const Grid& grid) {
  std::vector<Departure> found = Comparison(grid, unloaded(grid)).all();
  const std::vector<double> sensitivities = sensitivities_pu_per_mva(grid);
  const std::vector<double> strains = strains_pu(grid);
  auto strain = strains.begin();
  const auto add_impedance = [&](BusIndex bus, std::int32_t element, const Circuit& circuit) {
    const bool is_resistive = std::abs(circuit.r_pu) > std::abs(circuit.x_pu);
    const double effect_pu = *strain++;
    if (sensitivities[bus] > 0) {
      found.push_back({grid.buses[bus].number, name(Table::branch), element, is_resistive ? "r" : "x",
                       is_resistive ? circuit.r_pu : circuit.x_pu, std::nullopt, effect_pu});
    }
  };
  for (const Branch& branch : grid.branches) {
    add_impedance(branch.from, branch.element, branch.circuit);
  }
  for (const HalfTie& tie : grid.ties) {
    add_impedance(tie.bus, tie.element, tie.circuit);
  }
  std::erase_if(found, [](const Departure& each) { return !(each.effect_pu >= least_extreme_pu); });
  for (Departure& each : found) {
    each.usual.reset();
  }
  return found;
}

std::vector<Departure> largest_of(std::vector<Departure> found) {
  std::ranges::stable_sort(found, std::greater{}, &Departure::effect_pu);
  found.resize(std::min(found.size(), most_departures));
  while (!found.empty() && found.back().effect_pu < least_share_of_largest * found.front().effect_pu) {
    found.pop_back();
  }
  return found;
}

}  // namespace

std::vector<Departure> largest_departures(const Grid& grid, const Grid& usual) {
  return largest_of(Comparison(grid, usual).all());
}

std::vector<Departure> first_suspects(const Grid& grid, const Grid& model) {
  std::vector<Departure> readings = largest_departures(grid, model);
  std::vector<Departure> found = largest_of(extremes(grid));
  if (found.empty() || (!readings.empty() && 2 * readings.front().effect_pu >= found.front().effect_pu)) {
    return readings;
  }
  // A switch's effect is only a guess, and it may be what strains the rest.
  std::erase_if(readings, [](const Departure& each) { return each.effect_pu < switching_effect_pu; });
  readings.resize(std::min(readings.size(), most_departures / 2));
  found.resize(std::min(found.size(), most_departures - readings.size()));
  found.insert(found.end(), readings.begin(), readings.end());
  return found;
}

}  // namespace tieline::grid
