#pragma once

// The owner's identifiers. They never leave its center.

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"
#include "grid/model/numbering.hpp"

namespace tieline::grid {

inline constexpr std::size_t longest_name = 200;

/// One text for each row of a table, packed end to end. A row that was never set has the empty one.
class NameList {
 public:
  /// Rows are set in rising order, and before the first search.
  void set(std::size_t row, std::string_view name);
  [[nodiscard]] std::string_view operator[](std::size_t row) const {
    const std::uint32_t start = row == 0 || row >= ends_.size() ? 0 : ends_[row - 1];
    return row < ends_.size() ? std::string_view(letters_).substr(start, ends_[row] - start) : std::string_view();
  }
  [[nodiscard]] bool empty() const { return ends_.empty(); }

  /// The first row from `from` on with that name. Any thread may call it.
  [[nodiscard]] std::optional<std::int32_t> find(std::string_view name, std::int32_t from = 0) const;
  /// The rows whose name an earlier row has too, each after the last such row.
  [[nodiscard]] std::vector<std::array<std::int32_t, 2>> repeats() const;

 private:
  struct Index {
    std::once_flag is_built;
    std::vector<std::pair<std::uint32_t, std::int32_t>> rows_by_hash;
  };

  [[nodiscard]] const Index& index() const;

  std::string letters_;
  std::vector<std::uint32_t> ends_;
  std::shared_ptr<Index> index_ = std::make_shared<Index>();
};

struct Names {
  std::array<NameList, table_count> identifiers;  ///< By Table, as are the labels. Ties have a list of their own.
  std::array<NameList, table_count> labels;
};

/// For a MATPOWER case, which has no others.
std::shared_ptr<const Names> bus_names(const std::vector<std::string>& names);
/// For `grid`, the names that `model` has for the buses of those numbers. Null if it has none.
std::shared_ptr<const Names> names_of_buses(const Grid& grid, const Grid& model);

/// Each is empty if there is none.
std::string_view name_at(const Grid& grid, Table table, std::int32_t position);
std::string_view label_at(const Grid& grid, Table table, std::int32_t position);
[[nodiscard]] bool has_names(const Grid& grid, Table table);

/// For messages: "branch 12", or "branch 12 (North line)".
std::string designation(const Grid& grid, Table table, std::int32_t position);
/// The same without the table, by the number that results give.
std::string number_and_name(const Grid& grid, Table table, std::int64_t number);

/// In a named model, a cell such as 007 or 7.0 is a name if any row has it, while 7 is a number first.
bool is_plain_number(std::string_view cell);
/// Whether it is one line of UTF-8.
bool is_one_line(std::string_view text);

/// Another name of the table that begins with `name`, and so could have been cut down to it.
std::optional<std::string_view> longer_name(const Grid& grid, Table table, std::string_view name);

/// Finds the rows that files refer to, by number or else by name. A table must be complete before it is searched.
class RowFinder {
 public:
  explicit RowFinder(const Grid& grid) : grid_(grid) {}

  std::optional<std::int32_t> by_number(Table table, std::int64_t number) {
    std::optional<Numbering>& numbering = numberings_[raw(table)];
    return (numbering ? *numbering : numbering.emplace(grid_, table)).find(number);
  }
  /// The grid has names. Nothing if several rows have this one, here and in `find`.
  std::optional<std::int32_t> by_name(Table table, std::string_view name);
  std::optional<std::int32_t> find(Table table, std::string_view cell);
  /// Why `find` gave nothing.
  [[nodiscard]] std::string why_not(Table table, std::string_view cell, std::string_view called) const;

 private:
  const Grid& grid_;
  std::array<std::optional<Numbering>, table_count> numberings_;  ///< Each is built when a row needs it.
  std::array<std::int32_t, table_count> last_named_{};
};

}  // namespace tieline::grid
