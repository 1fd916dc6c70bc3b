#include "grid/stored/named_encoding.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "grid/model/schema.hpp"

namespace tieline::grid {
namespace {

using Kind = Column::Kind;
using StoredColumn = center::GridModel::Column;
using StoredTable = center::GridModel::Table;

void require(bool holds, std::string_view table) {
  if (!holds) {
    throw std::runtime_error(
        fmt::format("the stored model is damaged in its table '{}', or is of a later version", table));
  }
}

void encode_column(const Column& column, const Grid& grid, std::size_t rows, StoredColumn& stored) {
  stored.set_name(std::string(column.name));
  std::int64_t before = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    if (column.kind == Kind::text) {
      stored.mutable_letters()->append(column.get_text(grid, row));
      stored.add_lengths(column.get_text(grid, row).size());
    } else if (column.kind == Kind::real) {
      stored.add_reals(column.get(grid, row) + 0.0);  // So that -0 gives the bytes of 0.
    } else {
      const auto value = static_cast<std::int64_t>(column.get(grid, row));
      stored.add_steps(value - std::exchange(before, value));
    }
  }
}

int rows_of(const StoredColumn& stored) {
  return stored.lengths_size() + stored.reals_size() + stored.steps_size();
}

bool decode_column(const StoredColumn& stored, const Column& column, Draft& draft) {
  const bool is_text = column.kind == Kind::text;
  const int rows = is_text                     ? stored.lengths_size()
                   : column.kind == Kind::real ? stored.reals_size()
                                               : stored.steps_size();
  std::string_view letters = stored.letters();
  double value = 0;
  for (int row = 0; row < rows; ++row) {
    if (is_text) {
      const std::string_view text = letters.substr(0, stored.lengths(row));
      column.set_text(draft, row, text);
      letters.remove_prefix(text.size());
      continue;
    }
    value = column.kind == Kind::real ? stored.reals(row) : value + static_cast<double>(stored.steps(row));
    if (column.expected_instead(value, draft.grid)) {
      return false;
    }
    column.set(draft, row, value);
  }
  return rows == rows_of(stored);
}

void decode_table(const StoredTable& stored, const TableSchema& table, Draft& draft) {
  require(stored.columns_size() > 0, table.name);
  const int rows = rows_of(stored.columns(0));
  table.resize(draft, rows);
  int known = 0;
  for (const Column& column : table.columns) {
    const auto found = std::ranges::find(stored.columns(), column.name, &StoredColumn::name);
    if (found != stored.columns().end()) {
      require(rows_of(*found) == rows && decode_column(*found, column, draft), table.name);
      ++known;
      continue;
    }
    require(column.unstated.has_value(), table.name);
    for (int row = 0; column.kind != Kind::text && row < rows; ++row) {
      column.set(draft, row, *column.unstated);
    }
  }
  require(known == stored.columns_size(), table.name);
}

}  // namespace

void encode_tables(const Grid& grid, center::GridModel& message) {
  for (const TableSchema& table : schema()) {
    const std::size_t rows = table.size(grid);
    if (rows == 0) {
      continue;
    }
    StoredTable& stored = *message.add_tables();
    stored.set_name(std::string(table.name));
    for (const Column& column : table.columns) {
      if (column.is_used(grid, rows)) {
        encode_column(column, grid, rows, *stored.add_columns());
      }
    }
  }
}

Grid decode_tables(const center::GridModel& message) {
  for (const StoredTable& stored : message.tables()) {
    require(std::ranges::count(schema(), stored.name(), &TableSchema::name) > 0, stored.name());
  }
  Draft draft;
  draft.grid.base_mva = message.base_mva();
  for (const TableSchema& table : schema()) {
    if (const auto found = std::ranges::find(message.tables(), table.name, &StoredTable::name);
        found != message.tables().end()) {
      decode_table(*found, table, draft);
    }
  }
  return std::move(draft.grid);
}

}  // namespace tieline::grid
