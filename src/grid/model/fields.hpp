#pragma once

// What each field of a snapshot is called, where it belongs and what it may hold.

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "grid/formats/text.hpp"
#include "grid/model/numbering.hpp"
#include "grid/model/range.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

struct FieldInfo {
  Table table;
  std::string_view name;
  Range range;
};

/// By Table.
inline constexpr std::array<std::string_view, table_count> table_names = {
    "bus",  "gen",   "branch",     "dcline", "tie",   "substation", "voltage_level", "transformer", "switch",
    "load", "shunt", "shunt_step", "curve",  "limit", "tap",        "tap_step",      "scheme",      "action"};

/// By Field.
inline constexpr std::array<FieldInfo, 54> field_infos = {{
    {Table::bus, "pd", Range::finite},
    {Table::bus, "qd", Range::finite},
    {Table::bus, "gs", Range::finite},
    {Table::bus, "bs", Range::finite},
    {Table::gen, "pg", Range::finite},
    {Table::gen, "qg", Range::finite},
    {Table::gen, "vg", Range::finite},
    {Table::gen, "status", Range::status},
    {Table::gen, "pmax", Range::upper_limit},
    {Table::gen, "pmin", Range::lower_limit},
    {Table::gen, "qmax", Range::upper_limit},
    {Table::gen, "qmin", Range::lower_limit},
    {Table::branch, "status", Range::status},
    {Table::branch, "tap", Range::tap},
    {Table::branch, "shift", Range::finite},
    {Table::branch, "rate_a", Range::rating},
    {Table::branch, "rate_b", Range::rating},
    {Table::branch, "rate_c", Range::rating},
    {Table::dcline, "status", Range::status},
    {Table::dcline, "pf", Range::finite},
    {Table::dcline, "vf", Range::setpoint_or_none},
    {Table::dcline, "vt", Range::setpoint_or_none},
    {Table::gen, "regulates", Range::status},
    {Table::switchgear, "status", Range::status},
    {Table::load, "p", Range::finite},
    {Table::load, "q", Range::finite},
    {Table::load, "status", Range::status},
    {Table::shunt, "status", Range::status},
    {Table::shunt, "position", Range::whole},
    {Table::shunt, "g", Range::finite},
    {Table::shunt, "b", Range::finite},
    {Table::tap, "position", Range::whole},
    {Table::limit, "value", Range::rating},
    {Table::tie, "p", Range::finite},
    {Table::tie, "q", Range::finite},
    {Table::bus, "vm_measured", Range::voltage},
    {Table::branch, "p_measured", Range::finite},
    {Table::branch, "q_measured", Range::finite},
    {Table::branch, "p_to_measured", Range::finite},
    {Table::branch, "q_to_measured", Range::finite},
    {Table::branch, "open_end", Range::whole},
    {Table::branch, "r", Range::finite},
    {Table::branch, "x", Range::finite},
    {Table::branch, "g", Range::finite},
    {Table::branch, "b", Range::finite},
    {Table::branch, "g_asym", Range::finite},
    {Table::branch, "b_asym", Range::finite},
    {Table::load, "p_current", Range::finite},
    {Table::load, "p_impedance", Range::finite},
    {Table::load, "q_current", Range::finite},
    {Table::load, "q_impedance", Range::finite},
    {Table::tie, "vm", Range::setpoint_or_none},
    {Table::tie, "pmin", Range::lower_limit},
    {Table::tie, "pmax", Range::upper_limit},
}};

constexpr const FieldInfo& info(Field field) {
  return field_infos[raw(field)];
}

constexpr std::string_view name(Table table) {
  return table_names[raw(table)];
}

/// One of a snapshot's, as a CSV file spells it.
constexpr std::optional<Table> table_named(std::string_view cell) {
  for (const Table table : {Table::bus, Table::gen, Table::branch, Table::dcline, Table::switchgear, Table::load,
                            Table::shunt, Table::tap, Table::limit, Table::tie}) {
    if (is_word(cell, name(table))) {
      return table;
    }
  }
  return is_word(cell, "generator") ? Table::gen : is_word(cell, "boundary") ? std::optional(Table::tie) : std::nullopt;
}

constexpr std::optional<Field> field_named(Table table, std::string_view cell) {
  for (std::size_t field = 0; field < field_infos.size(); ++field) {
    if (field_infos[field].table == table && is_word(cell, field_infos[field].name)) {
      return static_cast<Field>(field);
    }
  }
  return std::nullopt;
}

/// These are only compared with the solution, and change nothing in it.
constexpr bool is_measurement(Field field) {
  return field >= Field::bus_vm_measured && field <= Field::branch_q_to_measured;
}

/// A measurement at the to end of a tie, of which a center has only its own end.
bool is_at_far_end(const Grid& grid, Field field, std::int32_t index);

/// A tie has no open end, and its impedance and admittance are this center's own only up to a named boundary.
bool is_fixed_on_tie(const Grid& grid, Field field, std::int32_t index);

/// Only a named model has these.
constexpr bool is_of_equipment(Field field) {
  return field > Field::dcline_vt && !is_measurement(field);
}

/// The to end of a tie has no tap or shift of its own, unless it ends at a named boundary.
bool belongs_to_peer(const Grid& grid, Field field, std::int32_t index);

/// Whether the grid has the end of the DC line that the field is about, and says which end it is.
bool has_dc_end(const Grid& grid, Field field, std::int32_t index);

/// Gathers readings in any order.
class Readings {
 public:
  explicit Readings(const Grid& grid) : grid_(grid) {}

  /// Keeps the earlier value, if there is one, and returns the one that is kept.
  double add(const Reading& reading);
  /// The grid's generators as the readings leave them.
  [[nodiscard]] std::vector<Generator> generators() const;
  /// The loads and the outputs of running units that have no reading, with the grid's values.
  [[nodiscard]] std::vector<Reading> unstated() const;
  [[nodiscard]] Snapshot snapshot() const;

 private:
  [[nodiscard]] bool has(Field field, std::int32_t index) const;

  const Grid& grid_;
  std::array<std::vector<double>, field_infos.size()> values_;  ///< Empty or NaN where nothing is stated.
  std::size_t count_ = 0;
};

}  // namespace tieline::grid
