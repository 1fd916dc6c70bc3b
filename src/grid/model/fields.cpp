#include "grid/model/fields.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <span>

#include "base/malformed.hpp"
#include "grid/model/curves.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/idle_devices.hpp"
#include "grid/model/unit_limits.hpp"

namespace tieline::grid {
namespace {

void put(Bus& bus, Field field, double value) {
  static constexpr std::array members = {&Bus::pd_mw, &Bus::qd_mvar, &Bus::gs_mw, &Bus::bs_mvar};
  bus.*members[raw(field) - raw(Field::bus_pd)] = value;
}

void put(Generator& unit, Field field, double value) {
  static constexpr std::array<double Generator::*, 8> members = {
      &Generator::pg_mw,   &Generator::qg_mvar, &Generator::vg_pu,     nullptr,
      &Generator::pmax_mw, &Generator::pmin_mw, &Generator::qmax_mvar, &Generator::qmin_mvar};
  if (field == Field::gen_status) {
    unit.in_service = value > 0;
  } else {
    unit.*members[raw(field) - raw(Field::gen_pg)] = value;
  }
}

void put(Circuit& circuit, Field field, double value) {
  static constexpr std::array ratings = {&Ratings::a_mva, &Ratings::b_mva, &Ratings::c_mva};
  if (field == Field::branch_status) {
    circuit.in_service = value > 0;
  } else if (field == Field::branch_tap) {
    circuit.tap = tap_ratio(value);
  } else if (field == Field::branch_shift) {
    circuit.shift_deg = value;
  } else {
    circuit.ratings.*ratings[raw(field) - raw(Field::branch_rate_a)] = value;
  }
}

bool concerns(Field field, const DcTerminal& terminal) {
  if (field == Field::dcline_vf || field == Field::dcline_vt) {
    return terminal.end == (field == Field::dcline_vf ? DcEnd::from : DcEnd::to);
  }
  return field == Field::dcline_status || terminal.end != DcEnd::unstated;
}

void put(DcTerminal& terminal, Field field, double value) {
  if (field == Field::dcline_status) {
    terminal.in_service = value > 0;
  } else if (field == Field::dcline_pf) {
    terminal.set_flow(value);
  } else if (concerns(field, terminal)) {
    terminal.vm_pu = value;
  }
}

void put(Grid& grid, Equipment& equipment, const Reading& reading) {
  const auto& [field, index, value] = reading;
  const auto position = [&] { return static_cast<std::int32_t>(std::clamp(reading.value, -1e9, 1e9)); };
  switch (field) {
    case Field::gen_regulates:
      grid.generators[index].regulates = value > 0;
      break;
    case Field::switch_status:
      equipment.switches[index].closed = value > 0;
      break;
    case Field::load_p:
    case Field::load_q:
      (field == Field::load_p ? equipment.loads[index].p_mw : equipment.loads[index].q_mvar) = value;
      break;
    case Field::load_p_current:
      equipment.loads[index].p_current = value;
      break;
    case Field::load_p_impedance:
      equipment.loads[index].p_impedance = value;
      break;
    case Field::load_q_current:
      equipment.loads[index].q_current = value;
      break;
    case Field::load_q_impedance:
      equipment.loads[index].q_impedance = value;
      break;
    case Field::load_status:
      equipment.loads[index].in_service = value > 0;
      break;
    case Field::shunt_status:
      equipment.shunts[index].in_service = value > 0;
      break;
    case Field::shunt_position:
      equipment.shunts[index].position = position();
      break;
    case Field::shunt_g:
    case Field::shunt_b:
      (field == Field::shunt_g ? equipment.shunts[index].g_mw : equipment.shunts[index].b_mvar) = value;
      break;
    case Field::tap_position:
      equipment.taps[index].position = position();
      break;
    case Field::limit_value:
      grid.limits[index].value = value;
      break;
    case Field::tie_p:
    case Field::tie_q:
      (field == Field::tie_p ? equipment.ties[index].p_mw : equipment.ties[index].q_mvar) = value;
      break;
    case Field::tie_vm:
      equipment.ties[index].vm_pu = value;
      break;
    case Field::tie_pmin:
    case Field::tie_pmax:
      (field == Field::tie_pmin ? equipment.ties[index].pmin_mw : equipment.ties[index].pmax_mw) = value;
      break;
    case Field::branch_open_end:
      equipment.branches[index].open_end = value == 1 ? OpenEnd::from : value == 2 ? OpenEnd::to : OpenEnd::none;
      break;
    default:
      static constexpr std::array parts = {&Circuit::r_pu, &Circuit::x_pu,      &Circuit::g_pu,
                                           &Circuit::b_pu, &Circuit::g_asym_pu, &Circuit::b_asym_pu};
      circuit_at(grid, index).*parts[raw(field) - raw(Field::branch_r)] = value;
  }
}

/// The running units of a pool share the room that is left in the range of all its units, by their PMAX.
void divide_pools(std::span<const UnitControl> controls, std::span<const Generator> of_model,
                  std::vector<Generator>& units) {
  struct Pool {
    double least_mw = 0;
    double most_mw = 0;
    double made_mw = 0;
    double running_mw = 0;
  };
  std::map<std::int32_t, Pool> pools;
  const auto is_pooled = [&](std::size_t row) {
    return controls[row].pool != 0 && of_model[row].pmax_mw > 0 && std::isfinite(of_model[row].pmax_mw);
  };
  for (std::size_t row = 0; row < units.size(); ++row) {
    if (is_pooled(row)) {
      Pool& pool = pools[controls[row].pool];
      pool.least_mw += of_model[row].pmin_mw;
      pool.most_mw += of_model[row].pmax_mw;
      pool.made_mw += units[row].in_service ? units[row].pg_mw : 0;
      pool.running_mw += units[row].in_service ? of_model[row].pmax_mw : 0;
    }
  }
  for (std::size_t row = 0; row < units.size(); ++row) {
    if (Generator& unit = units[row]; is_pooled(row) && unit.in_service) {
      const Pool& pool = pools.at(controls[row].pool);
      const double share = of_model[row].pmax_mw / pool.running_mw;
      unit.pmin_mw = unit.pg_mw + share * (pool.least_mw - pool.made_mw);
      unit.pmax_mw = unit.pg_mw + share * (pool.most_mw - pool.made_mw);
    }
  }
}

}  // namespace

bool belongs_to_peer(const Grid& grid, Field field, std::int32_t index) {
  if ((field != Field::branch_tap && field != Field::branch_shift) || index < grid.branches.size()) {
    return false;
  }
  const std::size_t tie = index - grid.branches.size();
  return !grid.ties[tie].from_end && (!grid.equipment || grid.equipment->ties[tie].boundary.empty());
}

bool is_at_far_end(const Grid& grid, Field field, std::int32_t index) {
  return (field == Field::branch_p_to_measured || field == Field::branch_q_to_measured) &&
         index >= grid.branches.size();
}

bool is_fixed_on_tie(const Grid& grid, Field field, std::int32_t index) {
  if (field < Field::branch_open_end || field > Field::branch_b_asym || index < grid.branches.size()) {
    return false;
  }
  return field == Field::branch_open_end || !grid.equipment ||
         grid.equipment->ties[index - grid.branches.size()].boundary.empty();
}

bool has_dc_end(const Grid& grid, Field field, std::int32_t index) {
  return grid.dc_terminals[index].unit == 0 && std::ranges::any_of(ends_of(grid, index), [&](std::int32_t end) {
           return concerns(field, grid.dc_terminals[end]);
         });
}

Grid with_readings(Grid grid, const Snapshot& snapshot, Rules rules) {
  const auto equipment = grid.equipment ? std::make_shared<Equipment>(*grid.equipment) : nullptr;
  grid.equipment = equipment;
  const bool has_pools = equipment && std::ranges::any_of(equipment->units, &UnitControl::pool);
  const std::vector<Generator> of_model = has_pools ? grid.generators : std::vector<Generator>();
  for (const auto& [field, index, value] : snapshot.readings) {
    const Table table = info(field).table;
    require(index >= 0 && index < table_size(grid, table) && (equipment || !is_of_equipment(field)) &&
                !is_fixed_on_tie(grid, field, index),
            "a snapshot is applied to the model it was read against");
    if (is_measurement(field)) {
      continue;
    }
    if (is_of_equipment(field)) {
      put(grid, *equipment, {field, index, value});
    } else if (table == Table::bus) {
      put(grid.buses[index], field, value);
    } else if (table == Table::gen) {
      put(grid.generators[index], field, value);
    } else if (table == Table::dcline) {
      for (const std::int32_t end : ends_of(grid, index)) {
        put(grid.dc_terminals[end], field, value);
      }
    } else {
      put(circuit_at(grid, index), field, value);
    }
  }
  if (!equipment) {
    inherit_setpoints(grid.generators);
    return grid;
  }
  rest_idle_devices(grid, *equipment, rules);
  read_curves(equipment->curves, grid.generators);
  if (has_pools) {
    divide_pools(equipment->units, of_model, grid.generators);
  }
  for (const Field limit : {Field::gen_qmax, Field::gen_qmin, Field::gen_pmax, Field::gen_pmin}) {
    for (const Reading& reading : std::ranges::equal_range(snapshot.readings, limit, {}, &Reading::field)) {
      put(grid.generators[reading.index], limit, reading.value);
    }
  }
  return grid;
}

double Readings::add(const Reading& reading) {
  std::vector<double>& values = values_[raw(reading.field)];
  if (values.empty()) {
    values.assign(table_size(grid_, info(reading.field).table), std::numeric_limits<double>::quiet_NaN());
  }
  if (std::isnan(values[reading.index])) {
    values[reading.index] = reading.value;
    ++count_;
  }
  return values[reading.index];
}

bool Readings::has(Field field, std::int32_t index) const {
  return !values_[raw(field)].empty() && !std::isnan(values_[raw(field)][index]);
}

std::vector<Generator> Readings::generators() const {
  std::vector<Generator> units = grid_.generators;
  for (auto field = raw(Field::gen_pg); field <= raw(Field::gen_qmin); ++field) {
    for (std::int32_t index = 0; index < values_[field].size(); ++index) {
      if (has(Field{field}, index)) {
        put(units[index], Field{field}, values_[field][index]);
      }
    }
  }
  return units;
}

std::vector<Reading> Readings::unstated() const {
  std::vector<Reading> missing;
  const auto require = [&](Field field, std::int32_t index, double value) {
    if (!has(field, index)) {
      missing.push_back({field, index, value});
    }
  };
  for (std::int32_t index = 0; index < grid_.buses.size(); ++index) {
    if (const Bus& bus = grid_.buses[index]; bus.pd_mw != 0 || bus.qd_mvar != 0) {
      require(Field::bus_pd, index, bus.pd_mw);
      require(Field::bus_qd, index, bus.qd_mvar);
    }
  }
  const std::vector<Generator> units = generators();
  for (std::int32_t index = 0; index < units.size(); ++index) {
    if (units[index].in_service) {
      require(Field::gen_pg, index, units[index].pg_mw);
    }
  }
  for (std::int32_t index = 0; index < table_size(grid_, Table::load); ++index) {
    const Load& load = grid_.equipment->loads[index];
    if (has(Field::load_status, index) ? values_[raw(Field::load_status)][index] > 0 : load.in_service) {
      require(Field::load_p, index, load.p_mw);
      require(Field::load_q, index, load.q_mvar);
    }
  }
  return missing;
}

Snapshot Readings::snapshot() const {
  Snapshot snapshot;
  snapshot.readings.reserve(count_);
  for (std::size_t field = 0; field < values_.size(); ++field) {
    for (std::int32_t index = 0; index < values_[field].size(); ++index) {
      if (!std::isnan(values_[field][index])) {
        snapshot.readings.push_back({static_cast<Field>(field), index, values_[field][index]});
      }
    }
  }
  return snapshot;
}

}  // namespace tieline::grid
