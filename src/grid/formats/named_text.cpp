#include "grid/formats/named_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "grid/formats/csv_numbers.hpp"
#include "grid/formats/csv_rows.hpp"
#include "grid/formats/csv_splits.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/schema.hpp"
#include "grid/model/validation.hpp"

namespace tieline::grid {
namespace {

using Kind = Column::Kind;

constexpr std::string_view signature = "tieline model";
constexpr std::string_view version = "1";
constexpr auto none = std::string_view::npos;

bool is_same_word(std::string_view a, std::string_view b) {
  return absl::EqualsIgnoreCase({a.data(), a.size()}, {b.data(), b.size()});
}

/// That of the row which begins with the signature. Title rows may stand above it.
std::optional<char> find_separator(std::string_view text) {
  constexpr std::size_t longest_title = 4096;
  const std::string head = absl::AsciiStrToLower(std::string(without_byte_order_mark(text).substr(0, longest_title)));
  for (std::size_t at = head.find(signature); at != none; at = head.find(signature, at + 1)) {
    const std::size_t before = at == 0 ? none : head.find_last_not_of(" \",;\t|", at - 1);
    const std::size_t after = head.find_first_not_of(" \"", at + signature.size());
    if ((before == none || head[before] == '\n' || head[before] == '\r') && after != none &&
        std::string_view(",;\t|").find(head[after]) != none) {
      return head[after];
    }
  }
  return std::nullopt;
}

/// A label that ends the row takes in the rest of a split number as a remark does.
std::vector<std::size_t> places_of_values(const TableSchema& table, std::span<const std::size_t> places,
                                          std::size_t width) {
  std::vector<std::size_t> found;
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (places[index] != none && (table.columns[index].name != "label" || places[index] + 1 < width)) {
      found.push_back(places[index]);
    }
  }
  return found;
}

class NamedReader : CsvRows {
 public:
  NamedReader(std::string_view text, std::string_view file_name) : CsvRows(plain_text(text, file_name), file_name) {
    use_separator(find_separator(text).value_or(','));
    numbers_ = DecimalReader(file_name, separator_);
  }

  Grid read(Physics physics) {
    find_sections();
    for (const TableSchema& table : schema()) {
      read_table(table);
    }
    numbers_.require_certain();
    if (draft_.grid.buses.empty()) {
      reject(file_name_, 0, "the table [bus] is missing or empty");
    }
    if (const std::optional<Flaw> flaw = find_flaw(draft_.grid, physics)) {
      reject(file_name_, lines_[raw(flaw->row.table)].at(flaw->row.position), describe(*flaw, draft_.grid));
    }
    return std::move(draft_.grid);
  }

 private:
  /// The rows under a heading.
  struct Section {
    std::size_t offset = 0;
    std::size_t line = 0;  ///< 0 if the file lacks the table.
    std::size_t rows = 0;  ///< With the header.
  };

  /// False at the end of the file. Blank rows are passed over.
  bool next_row() {
    while (offset_ < text_.size()) {
      read_row();
      require_closed_quotes();
      if (quotes_line_end_) {
        fail("a quoted cell goes on in the next line; names and labels are one line each");
      }
      if (!std::ranges::all_of(cells_, &std::string_view::empty)) {
        return true;
      }
    }
    return false;
  }

  /// The cells of the row that have content.
  [[nodiscard]] std::vector<std::string_view> filled() const {
    std::vector<std::string_view> found;
    std::ranges::remove_copy_if(cells_, std::back_inserter(found), &std::string_view::empty);
    return found;
  }

  [[nodiscard]] std::optional<std::string_view> heading() const {
    const std::string_view first = *std::ranges::find_if_not(cells_, &std::string_view::empty);
    const bool is_heading = first.starts_with('[') && first.ends_with(']') && filled().size() == 1;
    return is_heading ? std::optional(trimmed(first.substr(1, first.size() - 2))) : std::nullopt;
  }

  void read_preamble() {
    while (next_row() && !is_word(filled().front(), signature)) {
      if (heading()) {
        fail("a table stands above the row 'tieline model,1'");
      }
    }
    if (const auto row = filled(); row.size() != 2 || parse_whole_number(row[1]) != 1) {
      fail("this version of Tieline reads a model that begins with the row 'tieline model,1'");
    }
    const auto row = next_row() ? filled() : std::vector<std::string_view>();
    const auto base = row.size() == 2 && is_word(row[0], "base_mva") ? numbers_.read(row[1], "", line()) : std::nullopt;
    if (!base || !std::isfinite(*base) || *base <= 0) {
      fail("the second row must be base_mva and one positive number, as in 'base_mva,100'");
    }
    draft_.grid.base_mva = *base;
  }

  void find_sections() {
    read_preamble();
    for (Section* section = nullptr; next_row();) {
      const std::optional<std::string_view> name = heading();
      if (!name && section == nullptr) {
        fail("this row stands under no heading, such as [bus]");
      } else if (!name) {
        ++section->rows;
      } else if (!is_word(*name, "end")) {
        section = &open_section(*name);
      } else if (next_row()) {
        fail("a row follows the last row [end]");
      } else {
        return;
      }
    }
    fail("the file stops without its last row [end], so it may be cut off");
  }

  Section& open_section(std::string_view name) {
    const auto table =
        std::ranges::find_if(schema(), [&](const TableSchema& each) { return is_word(name, each.name); });
    if (table == schema().end()) {
      fail(fmt::format("there is no table {}; a model has {}", excerpt(name),
                       fmt::join(schema() | std::views::transform(&TableSchema::name), ", ")));
    }
    Section& section = sections_[raw(table->table)];
    if (section.line != 0) {
      fail(fmt::format("the table [{}] began on line {} already", table->name, section.line - 1));
    }
    return section = {offset_, next_line_};
  }

  /// The place of each column in a row, or `none`.
  [[nodiscard]] std::vector<std::size_t> read_header(const TableSchema& table) const {
    std::vector<std::size_t> places(table.columns.size(), none);
    for (std::size_t place = 0; place < cells_.size(); ++place) {
      const std::size_t column =
          std::ranges::find_if(table.columns, [&](const Column& each) { return is_word(cells_[place], each.name); }) -
          table.columns.begin();
      if (column < places.size() && places[column] == none) {
        places[column] = place;
      } else if (!cells_[place].empty() && !is_word(cells_[place], "comment")) {
        fail(fmt::format("the column {} is unknown or repeated; [{}] has {}, and remarks go under 'comment'",
                         excerpt(cells_[place]), table.name,
                         fmt::join(table.columns | std::views::transform(&Column::name), ", ")));
      }
    }
    for (std::size_t column = 0; column < places.size(); ++column) {
      if (places[column] == none && !table.columns[column].unstated) {
        fail(fmt::format("the header of [{}] lacks the column '{}'", table.name, table.columns[column].name));
      }
    }
    return places;
  }

  void read_table(const TableSchema& table) {
    const Section& section = sections_[raw(table.table)];
    if (section.rows == 0) {
      return;
    }
    move_to(section.offset, section.line);
    next_row();
    const std::vector<std::size_t> places = read_header(table);
    const std::vector<std::string> header(cells_.begin(), cells_.end());
    const std::size_t width = header.size();
    std::vector<std::size_t> unnamed;
    for (std::size_t place = 1; place < width; ++place) {  // The first may be a DataFrame's index.
      if (cells_[place].empty()) {
        unnamed.push_back(place);
      }
    }
    SplitNumbers splits(file_name_, places_of_values(table, places, width), width);
    const std::vector<Branch>& branches = draft_.grid.branches;
    const double numbered_from = table.table == Table::tie && !branches.empty() ? branches.back().element + 1.0 : 1;
    for (std::size_t row = 0; row + 1 < section.rows; ++row) {
      next_row();
      lines_[raw(table.table)].push_back(static_cast<std::uint32_t>(line()));
      if (std::ranges::equal(cells_, header)) {
        fail(fmt::format("the header of [{}] is repeated here; remove this row", table.name));
      }
      if (cells_.size() != width || std::ranges::any_of(unnamed, [&](auto at) { return !cells_[at].empty(); })) {
        fail(fmt::format("the row's {} cells do not fit the header of [{}]; a comma in a name or number needs quotes",
                         cells_.size(), table.name));
      }
      if (separator_ == ',') {
        splits.take_sparse_row(cells_, line());
      }
      table.resize(draft_, row + 1);
      for (std::size_t index = 0; index < places.size(); ++index) {
        const Column& column = table.columns[index];
        const std::string_view cell = places[index] == none ? "" : cells_[places[index]];
        if (!cell.empty()) {
          read_cell(column, row, cell);
        } else if (!column.unstated) {
          fail(fmt::format("{} is empty, and every row of [{}] needs it", column.name, table.name));
        } else if (index == 0 && table.has_numbers()) {
          read_cell(column, row, fmt::to_string(numbered_from + static_cast<double>(row)));
        } else if (column.kind != Kind::text) {
          column.set(draft_, row, *column.unstated);
        }
      }
    }
    splits.require_certain();
  }

  void read_cell(const Column& column, std::size_t row, std::string_view cell) {
    if (column.kind != Kind::text) {
      column.set(draft_, row, value_of(column, cell));
    } else if (cell.size() <= longest_name && is_one_line(cell)) {
      column.set_text(draft_, row, cell);
    } else {
      fail(fmt::format("the {} {} is not one line of up to {} bytes of UTF-8; save the file as UTF-8", column.name,
                       excerpt(cell), longest_name));
    }
  }

  double value_of(const Column& column, std::string_view cell) {
    if (column.kind == Kind::reference) {
      const std::optional<std::int32_t> position = finder_.find(column.target, cell);
      if (!position) {
        fail(fmt::format("{} is {}, and there is no such {}", column.name, excerpt(cell),
                         schema_of(column.target).name));
      }
      return *position;
    }
    if (column.kind == Kind::word) {
      const auto word = std::ranges::find_if(column.words, [&](auto each) { return is_same_word(cell, each); });
      if (word == column.words.end()) {
        fail(fmt::format("{} is {}; it must be one of {}", column.name, excerpt(cell), fmt::join(column.words, ", ")));
      }
      return static_cast<double>(word - column.words.begin());
    }
    if (column.kind == Kind::flag && (is_word(cell, "true") || is_word(cell, "false"))) {
      return is_word(cell, "true") ? 1 : 0;
    }
    // A whole number that is written with an exponent may have lost digits.
    const std::optional<double> value = column.kind == Kind::integer ? std::optional<double>(parse_whole_number(cell))
                                                                     : numbers_.read(cell, "", line());
    if (!value) {
      fail(fmt::format("{} is {}, which is not a plain {}number", column.name, excerpt(cell),
                       column.kind == Kind::integer ? "whole " : ""));
    }
    if (const auto expected = column.expected_instead(*value, draft_.grid)) {
      fail(fmt::format("{} is {}; it must be {}", column.name, *value, *expected));
    }
    return *value;
  }

  Draft draft_;
  RowFinder finder_{draft_.grid};
  DecimalReader numbers_;
  std::array<Section, table_count> sections_;
  std::array<std::vector<std::uint32_t>, table_count> lines_;  ///< Of each table's rows.
};

void write_cell(const Column& column, const Grid& grid, std::size_t row, std::string& text) {
  if (column.kind == Kind::text) {
    text += csv_cell(column.get_text(grid, row));
    return;
  }
  const double value = column.get(grid, row);
  const auto out = std::back_inserter(text);
  if (column.kind == Kind::real) {
    fmt::format_to(out, FMT_COMPILE("{}"), value);
  } else if (column.kind == Kind::word) {
    text += column.words[static_cast<std::size_t>(value)];
  } else if (column.kind != Kind::reference) {
    text += fmt::format_int(static_cast<std::int64_t>(value)).c_str();
  } else if (value != no_row) {
    text += fmt::format_int(number_at(grid, column.target, static_cast<std::int32_t>(value))).c_str();
  }
}

}  // namespace

bool is_named_text(std::string_view text) {
  return find_separator(text).has_value();
}

Grid read_named_text(std::string_view text, std::string_view file_name, Physics physics) {
  return NamedReader(text, file_name).read(physics);
}

std::string write_named_text(const Grid& grid) {
  std::string text = fmt::format("{},{}\nbase_mva,{}\n", signature, version, grid.base_mva);
  for (const TableSchema& table : schema()) {
    const std::size_t rows = table.size(grid);
    std::vector<const Column*> used;
    for (const Column& column : table.columns) {
      if (column.is_used(grid, rows)) {
        text += used.empty() ? fmt::format("\n[{}]\n", table.name) : ",";
        text += used.emplace_back(&column)->name;
      }
    }
    text += used.empty() ? "" : "\n";
    for (std::size_t row = 0; row < rows; ++row) {
      for (const Column* column : used) {
        write_cell(*column, grid, row, text);
        text += column == used.back() ? '\n' : ',';
      }
    }
  }
  return text += "\n[end]\n";
}

}  // namespace tieline::grid
