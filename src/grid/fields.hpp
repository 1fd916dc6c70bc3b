#pragma once

// What each field of a snapshot is called, where it belongs and what it may hold.

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "grid/numbering.hpp"
#include "grid/range.hpp"
#include "grid/snapshot.hpp"
#include "grid/text.hpp"

namespace tieline::grid {

struct FieldInfo {
  Table table;
  std::string_view name;
  Range range;
};

/// By Table.
inline constexpr std::array<std::string_view, 4> table_names = {"bus", "gen", "branch", "dcline"};

/// By Field.
inline constexpr std::array<FieldInfo, 22> field_infos = {{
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
}};

constexpr const FieldInfo& info(Field field) {
  return field_infos[raw(field)];
}

constexpr std::string_view name(Table table) {
  return table_names[raw(table)];
}

/// As a CSV file spells it.
constexpr std::optional<Table> table_named(std::string_view cell) {
  for (std::size_t table = 0; table < table_names.size(); ++table) {
    if (is_word(cell, table_names[table])) {
      return static_cast<Table>(table);
    }
  }
  return is_word(cell, "generator") ? std::optional(Table::gen) : std::nullopt;
}

/// The to end of a tie has no tap or shift of its own.
inline bool belongs_to_peer(const Grid& grid, Field field, std::int32_t index) {
  return (field == Field::branch_tap || field == Field::branch_shift) && index >= grid.branches.size() &&
         !grid.ties[index - grid.branches.size()].from_end;
}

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
