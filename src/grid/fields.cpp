#include "grid/fields.hpp"

#include <cmath>
#include <limits>

#include "base/malformed.hpp"
#include "grid/dc_lines.hpp"
#include "grid/unit_limits.hpp"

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

}  // namespace

bool has_dc_end(const Grid& grid, Field field, std::int32_t index) {
  return std::ranges::any_of(ends_of(grid, index),
                             [&](std::int32_t end) { return concerns(field, grid.dc_terminals[end]); });
}

Grid with_snapshot(Grid grid, const Snapshot& snapshot) {
  for (const auto& [field, index, value] : snapshot.readings) {
    const Table table = info(field).table;
    require(index >= 0 && index < table_size(grid, table), "a snapshot is applied to the model it was read against");
    if (table == Table::bus) {
      put(grid.buses[index], field, value);
    } else if (table == Table::gen) {
      put(grid.generators[index], field, value);
    } else if (table == Table::dcline) {
      for (const std::int32_t end : ends_of(grid, index)) {
        put(grid.dc_terminals[end], field, value);
      }
    } else if (index < grid.branches.size()) {
      put(grid.branches[index].circuit, field, value);
    } else {
      put(grid.ties[index - grid.branches.size()].circuit, field, value);
    }
  }
  inherit_setpoints(grid.generators);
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
