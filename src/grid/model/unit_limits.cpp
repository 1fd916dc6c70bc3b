#include "grid/model/unit_limits.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "grid/model/range.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {

std::optional<Contradiction> find_contradiction(const Grid& grid, Physics physics) {
  std::vector<bool> has_setpoint(grid.buses.size());
  const std::vector<BusIndex> true_bus = true_buses(grid);
  std::set<BusIndex> references;
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (grid.buses[bus].type == BusType::reference) {
      references.insert(true_bus[bus]);
    }
  }
  for (std::int32_t index = 0; index < std::ssize(grid.generators); ++index) {
    const Generator& unit = grid.generators[index];
    const BusType type = grid.buses[unit.bus].type;
    if (!unit.in_service || type == BusType::isolated) {
      continue;
    }
    const bool shares_slack = physics.slack == SlackRule::shared && unit.pmax_mw > 0 &&
                              (unit.pg_mw > 0 || references.contains(true_bus[unit.bus]));
    if (shares_slack && unit.pmin_mw > unit.pmax_mw) {
      return Contradiction{Table::gen, index, "PMIN is above PMAX, and the unit shares the slack"};
    }
    if (type == BusType::pq || !unit.regulates) {
      continue;
    }
    if (physics.q_limits && unit.qmin_mvar > unit.qmax_mvar) {
      return Contradiction{Table::gen, index, "QMIN is above QMAX, and the unit holds a voltage within them"};
    }
    if (expected_instead(unit.vg_pu, Range::setpoint) && (unit.vg_pu != 0 || !has_setpoint[unit.bus])) {
      return Contradiction{Table::gen, index,
                           "VG is not a voltage between 0.5 and 2 pu, and the unit holds its bus's voltage"};
    }
    has_setpoint[unit.bus] = true;
  }
  for (std::int32_t index = 0; physics.q_limits && index < std::ssize(grid.dc_terminals); ++index) {
    const DcTerminal& terminal = grid.dc_terminals[index];
    if (terminal.in_service && terminal.vm_pu > 0 && terminal.qmin_mvar > terminal.qmax_mvar) {
      return Contradiction{Table::dcline, index, "QMIN is above QMAX at an end that holds a voltage within them"};
    }
  }
  return std::nullopt;
}

void inherit_setpoints(std::span<Generator> units) {
  if (std::ranges::none_of(units, [](const Generator& unit) { return unit.in_service && unit.vg_pu == 0; })) {
    return;
  }
  std::map<BusIndex, double> setpoints_pu;
  for (Generator& unit : units) {
    if (unit.in_service && unit.regulates) {
      const double first_pu = setpoints_pu.try_emplace(unit.bus, unit.vg_pu).first->second;
      unit.vg_pu = unit.vg_pu == 0 ? first_pu : unit.vg_pu;
    }
  }
}

void inherit_setpoints_across_switches(Grid& grid) {
  if (std::ranges::count(grid.generators, 0.0, &Generator::vg_pu) == 0) {
    return;
  }
  const std::vector<BusIndex> true_bus = true_buses(grid);
  std::map<BusIndex, double> setpoints_pu;
  for (Generator& unit : grid.generators) {
    if (const auto first = setpoints_pu.find(true_bus[unit.bus]); first != setpoints_pu.end()) {
      unit.vg_pu = unit.vg_pu == 0 && unit.regulates ? first->second : unit.vg_pu;
    } else if (unit.in_service && unit.regulates) {
      setpoints_pu[true_bus[unit.bus]] = unit.vg_pu;
    }
  }
}

std::optional<std::int32_t> find_shared_slope(const Grid& grid) {
  const auto has_slope = [](const Generator& unit) { return unit.control.slope_pu != 0; };
  if (std::ranges::none_of(grid.generators, has_slope)) {
    return std::nullopt;
  }
  const std::vector<BusIndex> true_bus = true_buses(grid);
  const auto buses_of = [&](const Generator& unit) {
    return unit.in_service && unit.regulates && grid.buses[unit.bus].type != BusType::isolated
               ? std::set{true_bus[unit.bus], true_bus[unit.regulated_bus()]}
               : std::set<BusIndex>();
  };
  std::vector<int> regulators(true_bus.size());
  for (const Generator& unit : grid.generators) {
    std::ranges::for_each(buses_of(unit), [&](BusIndex bus) { ++regulators[bus]; });
  }
  for (const DcTerminal& terminal : grid.dc_terminals) {
    regulators[true_bus[terminal.bus]] += terminal.in_service && terminal.vm_pu > 0 ? 1 : 0;
  }
  const auto found = std::ranges::find_if(grid.generators, [&](const Generator& unit) {
    return has_slope(unit) && std::ranges::any_of(buses_of(unit), [&](BusIndex bus) { return regulators[bus] > 1; });
  });
  return found == grid.generators.end() ? std::nullopt
                                        : std::optional(static_cast<std::int32_t>(found - grid.generators.begin()));
}

}  // namespace tieline::grid
