#include "grid/formats/csv.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.hpp"
#include "grid/formats/foreign_formats.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/fields.hpp"

namespace tieline::grid {
namespace {

constexpr std::string_view separators = ",;\t|";
constexpr std::size_t most_title_rows = 100;
/// Any other column, such as a unit or a quality flag, could change what the row means.
constexpr std::array<std::string_view, 8> remark_columns = {"comment", "comments", "description", "name",
                                                            "note",    "notes",    "remark",      "remarks"};

/// Whether a line has three cells or more, among them a table's name and a number, whatever its separator, its quotes
/// and the order of its columns.
bool reads_as_data(std::string_view line) {
  std::size_t cells = 0;
  bool has_table = false;
  bool has_further_table = false;
  bool has_number = false;
  for (const absl::string_view piece : absl::StrSplit(std::string(line), absl::ByAnyChar(",;\t|\""))) {
    const std::string_view cell = trimmed(without_byte_order_mark({piece.data(), piece.size()}));
    cells += cell.empty() ? 0 : 1;
    if (const std::optional<Table> table = table_named(cell)) {
      (*table <= Table::dcline ? has_table : has_further_table) = true;
    }
    has_number = has_number || parse_number(cell);
  }
  // Words such as "load" are common in titles.
  return has_number && ((cells >= 3 && has_table) || (cells >= 4 && has_further_table));
}

/// Of the lines of `text` that read as data, the one after `skipped` others. They count from 0.
std::optional<std::size_t> find_data_line(std::string_view text, std::size_t skipped) {
  for (std::size_t line = 0; !text.empty(); ++line) {
    const std::size_t length = std::min(text.find_first_of("\r\n"), text.size());
    if (reads_as_data(text.substr(0, length)) && skipped-- == 0) {
      return line;
    }
    text.remove_prefix(length);
    text.remove_prefix(std::min<std::size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  }
  return std::nullopt;
}

}  // namespace

CsvReader::CsvReader(std::string_view text, std::string_view file_name, std::initializer_list<std::string_view> columns)
    : CsvRows({}, file_name), columns_(columns), places_(columns.size()) {
  try {
    text_ = plain_text(text, file_name);
    require_header();
  } catch (const InputError&) {
    refuse_foreign_format(text, file_name, fmt::format("save it as CSV with the columns {}", fmt::join(columns_, ",")));
    throw;
  }
  numbers_ = DecimalReader(file_name, separator_);
  if (separator_ == ',') {
    splits_.emplace(file_name, places_, cells_.size());
  }
  check_column_names();
  // An unnamed first column is a DataFrame's index. Text under a later one is a number split at its decimal comma.
  for (std::size_t place = 0; place < cells_.size(); ++place) {
    may_hold_text_.push_back(is_known_column(place) || place == 0);
  }
  first_unnamed_ = std::find(may_hold_text_.begin(), may_hold_text_.end(), false) - may_hold_text_.begin();
  check_title_rows();
}

void CsvReader::require_header() {
  std::vector<std::string_view> missing = columns_;
  if (!find_header(missing)) {
    throw InputError(missing.size() == columns_.size()
                         ? fmt::format("{}: the header row '{}' is missing", file_name_, fmt::join(columns_, ","))
                         : fmt::format("{}: the header row lacks the column '{}'; it should be '{}'", file_name_,
                                       missing.front(), fmt::join(columns_, ",")));
  }
}

bool CsvReader::find_header(std::vector<std::string_view>& closest_missing) {
  for (const char separator : separators) {
    use_separator(separator);
    move_to(0, 1);
    while (next_line_ <= most_title_rows && offset_ < text_.size()) {
      read_row();
      std::vector<std::string_view> missing;
      for (std::size_t column = 0; column < columns_.size(); ++column) {
        const auto cell = std::ranges::find_if(cells_, [&](auto name) { return is_word(name, columns_[column]); });
        places_[column] = cell - cells_.begin();
        if (cell == cells_.end()) {
          missing.push_back(columns_[column]);
        }
      }
      if (missing.empty()) {
        return true;
      }
      if (missing.size() < closest_missing.size()) {
        closest_missing = missing;
      }
    }
  }
  return false;
}

bool CsvReader::is_known_column(std::size_t place) const {
  return std::ranges::count(places_, place) > 0 ||
         std::ranges::any_of(remark_columns, [&](auto remark) { return is_word(cells_[place], remark); });
}

void CsvReader::check_column_names() const {
  for (std::size_t place = 0; place < cells_.size(); ++place) {
    if (!is_known_column(place) && !cells_[place].empty()) {
      fail(fmt::format("the column {} is unknown or repeated; the columns are {}, and remarks go under 'comment'",
                       excerpt(cells_[place]), fmt::join(columns_, ", ")));
    }
  }
}

void CsvReader::check_title_rows() {
  const std::size_t header_line = row_line_;
  const std::string cause = fmt::format("this row of data stands above the header, which is on line {}", header_line);
  if (const auto line = find_data_line(text_.substr(0, row_offset_), 0)) {
    reject(file_name_, *line + 1, cause + "; files that are joined need the same separator and columns");
  }
  // A row whose table is misspelt, or whose element is a name.
  const std::size_t element = std::ranges::find(columns_, "element") - columns_.begin();
  move_to(0, 1);
  for (read_row(); row_line_ < header_line; read_row()) {
    const bool filled =
        std::ranges::all_of(places_, [&](auto place) { return place < cells_.size() && !cells_[place].empty(); });
    const bool has_table =
        filled && std::ranges::any_of(places_, [&](auto at) { return table_named(cells_[at]).has_value(); });
    if (has_table || (filled && parse_number(absl::StrReplaceAll(std::string(text(element)), {{",", "."}})))) {
      fail(cause);
    }
  }
}

void CsvReader::check_quoted_lines() const {
  // One line of the row holds its own data.
  if (const auto line = find_data_line(text_.substr(row_offset_, offset_ - row_offset_), row_is_header() ? 0 : 1)) {
    fail(
        fmt::format("a quote opens here and takes in line {}, which reads as a row of data; write no ditto marks, "
                    "and close each quote on its own line",
                    row_line_ + *line));
  }
}

bool CsvReader::row_is_header() const {
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    if (!is_word(text(column), columns_[column])) {
      return false;
    }
  }
  return true;
}

bool CsvReader::next() {
  while (offset_ < text_.size()) {
    read_row();
    require_closed_quotes();
    if (quotes_line_end_) {
      check_quoted_lines();
    }
    if (row_is_header()) {
      cells_.front() = without_byte_order_mark(cells_.front());
      check_column_names();
      continue;
    }
    for (std::size_t place = first_unnamed_; place < cells_.size(); ++place) {
      if (!cells_[place].empty() && (place >= may_hold_text_.size() || !may_hold_text_[place])) {
        fail(fmt::format("the cell {} is under no column; a decimal comma needs quotes or semicolons between cells",
                         excerpt(cells_[place])));
      }
    }
    if (!std::ranges::all_of(cells_, &std::string_view::empty)) {
      if (splits_) {
        splits_->take_row(cells_, row_line_);
      }
      return true;
    }
  }
  numbers_.require_certain();
  if (splits_) {
    splits_->require_certain();
  }
  return false;
}

bool CsvReader::at_last_row() const {
  return text_.find_first_not_of(",;\t| \r\n", offset_) == std::string_view::npos;
}

std::string_view CsvReader::run_on(std::size_t column) const {
  const std::size_t after = places_[column] + 1;
  if (separator_ != ',' || after >= cells_.size() || std::ranges::count(places_, after) > 0) {
    return {};
  }
  const std::string_view row = text_.substr(row_offset_, offset_ - row_offset_);
  return row.find(fmt::format("{}, {}", text(column), cells_[after])) == std::string_view::npos ? "" : cells_[after];
}

std::int64_t CsvReader::integer(std::size_t column) const {
  const auto whole = parse_whole_number(text(column));
  if (!whole) {
    fail(fmt::format("{} is {}, which is not a plain whole number", columns_[column], excerpt(text(column))));
  }
  return *whole;
}

double CsvReader::number(std::size_t column) {
  const std::size_t after = places_[column] + 1;
  const bool remark_follows = after < cells_.size() && std::ranges::count(places_, after) == 0;
  const auto value = numbers_.read(text(column), remark_follows ? cells_[after] : "", row_line_);
  if (!value) {
    fail(fmt::format("{} is {}, which is not a plain number", columns_[column], excerpt(text(column))));
  }
  return *value;
}

}  // namespace tieline::grid
