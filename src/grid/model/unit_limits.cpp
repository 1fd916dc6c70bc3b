#include "grid/model/unit_limits.hpp"

#include <algorithm>
#include <map>
#include <vector>

#include "grid/model/range.hpp"

namespace tieline::grid {

std::optional<Contradiction> find_contradiction(const Grid& grid, Physics physics) {
  std::vector<bool> has_setpoint(grid.buses.size());
  for (std::int32_t index = 0; index < std::ssize(grid.generators); ++index) {
    const Generator& unit = grid.generators[index];
    const BusType type = grid.buses[unit.bus].type;
    if (!unit.in_service || type == BusType::isolated) {
      continue;
    }
    const bool shares_slack =
        physics.slack == SlackRule::shared && unit.pmax_mw > 0 && (unit.pg_mw > 0 || type == BusType::reference);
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

}  // namespace tieline::grid
