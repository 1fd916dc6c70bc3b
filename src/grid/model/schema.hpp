#pragma once

// The tables and columns of a named model, defined once. The text form, the stored form, the comparison of two models
// and the split of a study all follow from it.

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"
#include "grid/model/range.hpp"

namespace tieline::grid {

/// A named model that is being made. `grid` shows the other two as they stand.
struct Draft {
  std::shared_ptr<Equipment> equipment = std::make_shared<Equipment>();
  std::shared_ptr<Names> names = std::make_shared<Names>();
  Grid grid{.names = names, .equipment = equipment};
};

struct Column {
  enum class Kind : std::uint8_t { real, integer, flag, word, reference, text };

  std::string_view name;
  Kind kind = Kind::real;
  std::optional<double> unstated = 0;  ///< What an empty cell means. Nothing if the column is required.
  Range range = Range::finite;         ///< Of a real.
  double least = 0;                    ///< Of an integer, as is `most`.
  double most = 0;
  std::vector<std::string_view> words;  ///< A word's value is its place here.
  Table target = Table::bus;            ///< A reference's value is a position there, or `no_row`.

  // A text has the last two, and any other kind the first two.
  double (*get)(const Grid&, std::size_t row) = nullptr;
  void (*set)(Draft&, std::size_t row, double value) = nullptr;
  std::string_view (*get_text)(const Grid&, std::size_t row) = nullptr;
  void (*set_text)(Draft&, std::size_t row, std::string_view text) = nullptr;

  /// What `value` should have been, in words, unless the column may hold it.
  [[nodiscard]] std::optional<std::string> expected_instead(double value, const Grid& grid) const;
  /// Whether any of the first `rows` has other than the default.
  [[nodiscard]] bool is_used(const Grid& grid, std::size_t rows) const;
};

struct TableSchema {
  Table table = Table::bus;
  std::string_view name;
  std::size_t (*size)(const Grid&) = nullptr;
  void (*resize)(Draft&, std::size_t rows) = nullptr;
  std::vector<Column> columns;  ///< If its rows have numbers, that column is the first.

  [[nodiscard]] bool has_numbers() const { return columns.front().name == "number"; }
};

/// Each table refers only to those before it. Here `branch` has no ties, though a reference to it may name one.
std::span<const TableSchema> schema();
const TableSchema& schema_of(Table table);

}  // namespace tieline::grid
