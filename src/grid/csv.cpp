#include "grid/csv.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "base/check.hpp"
#include "grid/text.hpp"

namespace tieline::grid {
namespace {

constexpr std::string_view separators = ",;\t|";
constexpr std::size_t most_title_rows = 100;
constexpr std::size_t most_columns = 16384;
/// Any other column, such as a unit or a quality flag, could change what the row means.
constexpr std::array<std::string_view, 8> remark_columns = {"comment", "comments", "description", "name",
                                                            "note",    "notes",    "remark",      "remarks"};

constexpr bool is_digit(char letter) {
  return letter >= '0' && letter <= '9';
}

std::string_view trimmed(std::string_view cell) {
  constexpr std::string_view no_break_space = "\xC2\xA0";
  while (cell.starts_with(' ') || cell.starts_with('\t') || cell.starts_with(no_break_space)) {
    cell.remove_prefix(cell.starts_with(no_break_space) ? no_break_space.size() : 1);
  }
  while (cell.ends_with(' ') || cell.ends_with('\t') || cell.ends_with(no_break_space)) {
    cell.remove_suffix(cell.ends_with(no_break_space) ? no_break_space.size() : 1);
  }
  return cell;
}

/// Tells most cells apart from those that need trimming or unquoting by one look at each end.
constexpr bool is_bare(std::string_view cell) {
  const auto is_plain = [](unsigned char letter) { return letter > '"' && letter < 0x80; };
  return cell.empty() || (is_plain(cell.front()) && is_plain(cell.back()));
}

/// Whether the mark at `place` could group thousands, as in 1,234 or -12.500.
bool could_group_thousands(std::string_view number, std::size_t place) {
  const std::size_t first = is_digit(number.front()) ? 0 : 1;
  return place > first && place - first <= 3 && number[first] != '0' && number.size() - place == 4 &&
         std::all_of(number.begin() + place + 1, number.end(), is_digit);
}

/// Spreadsheets and numerical libraries write 12 as 12.00 or 1.2E+01. But 1.000 could be a thousand, and 1.23E+05 has
/// lost digits.
std::optional<std::int64_t> whole_number_with_decimals(std::string text) {
  constexpr double largest_exact = 1e15;
  std::ranges::replace(text, ',', '.');
  const std::size_t mark = text.find('.');
  const auto value = parse_number(text);
  if (!value || mark == std::string::npos || could_group_thousands(text, mark) || *value != std::floor(*value) ||
      std::abs(*value) > largest_exact) {
    return std::nullopt;
  }
  const auto whole = static_cast<std::int64_t>(*value);
  const auto digits_written = std::ranges::count_if(text.substr(0, text.find_first_of("eE")), is_digit);
  const auto digits_needed = std::ssize(std::to_string(std::abs(whole)));
  return text.front() != '0' && digits_written >= digits_needed ? std::optional(whole) : std::nullopt;
}

}  // namespace

CsvReader::CsvReader(std::string_view text, std::string_view file_name, std::initializer_list<std::string_view> columns)
    : text_(plain_text(text, file_name)), file_name_(file_name), columns_(columns), places_(columns.size()) {
  std::vector<std::string_view> missing = columns_;
  if (!find_header(missing)) {
    throw InputError(missing.size() == columns_.size()
                         ? fmt::format("{}: the header row '{}' is missing", file_name, fmt::join(columns_, ","))
                         : fmt::format("{}: the header row lacks the column '{}'; it should be '{}'", file_name,
                                       missing.front(), fmt::join(columns_, ",")));
  }
  check_other_columns();
  check_title_rows();
}

void CsvReader::rewind() {
  offset_ = 0;
  next_line_ = 1;
}

bool CsvReader::find_header(std::vector<std::string_view>& closest_missing) {
  for (const char separator : separators) {
    separator_ = separator;
    ends_cell_ = {};
    ends_cell_[separator] = ends_cell_['\n'] = ends_cell_['\r'] = true;
    rewind();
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

void CsvReader::check_other_columns() {
  // An unnamed first column is a DataFrame's index. Text under a later one is a number split at its decimal comma.
  for (std::size_t place = 0; place < cells_.size(); ++place) {
    const std::string_view name = cells_[place];
    const bool known = std::ranges::count(places_, place) > 0 ||
                       std::ranges::any_of(remark_columns, [&](auto remark) { return is_word(name, remark); });
    if (!known && !name.empty()) {
      fail(fmt::format("the column {} is unknown or repeated; the columns are {}, and remarks go under 'comment'",
                       excerpt(name), fmt::join(columns_, ", ")));
    }
    may_hold_text_.push_back(known || place == 0);
  }
  first_unnamed_ = std::find(may_hold_text_.begin(), may_hold_text_.end(), false) - may_hold_text_.begin();
}

void CsvReader::check_title_rows() {
  const std::size_t header_line = row_line_;
  const std::size_t element = std::ranges::find(columns_, "element") - columns_.begin();
  rewind();
  for (read_row(); row_line_ < header_line; read_row()) {
    const bool filled =
        std::ranges::all_of(places_, [&](auto place) { return place < cells_.size() && !cells_[place].empty(); });
    if (filled && std::ranges::all_of(text(element), is_digit)) {
      fail(fmt::format("this row of data stands above the header, which is on line {}", header_line));
    }
  }
}

std::string_view CsvReader::read_quoted_cell() {
  const std::size_t start = ++offset_;
  std::string* unescaped = nullptr;
  for (std::size_t piece = start; offset_ < text_.size(); ++offset_) {
    next_line_ += text_[offset_] == '\n' ? 1 : 0;
    if (text_[offset_] != '"') {
      continue;
    }
    if (!text_.substr(offset_).starts_with("\"\"")) {
      const std::string_view rest = text_.substr(piece, offset_++ - piece);
      return unescaped == nullptr ? rest : unescaped->append(rest);
    }
    unescaped = unescaped == nullptr ? &unescaped_.emplace_back() : unescaped;
    unescaped->append(text_.substr(piece, ++offset_ - piece));
    piece = offset_ + 1;
  }
  open_quote_ = true;
  return {};
}

std::string_view CsvReader::read_plain_cell() {
  const char* const start = text_.data() + offset_;
  const char* const end =
      std::find_if(start, text_.data() + text_.size(), [this](unsigned char letter) { return ends_cell_[letter]; });
  offset_ += end - start;
  return {start, end};
}

std::string_view CsvReader::unwrap(std::string_view cell) {
  cell = trimmed(cell);
  if (cell.starts_with('"')) {
    offset_ = cell.data() - text_.data();
    cell = trimmed(read_quoted_cell());
    open_quote_ |= !trimmed(read_plain_cell()).empty();
  }
  return cell;
}

void CsvReader::read_row() {
  cells_.clear();
  unescaped_.clear();
  open_quote_ = false;
  row_line_ = next_line_++;
  char stop = 0;
  do {
    const std::string_view cell = read_plain_cell();
    if (cells_.size() == most_columns) {
      fail(fmt::format("the row has more than {} cells", most_columns));
    }
    cells_.push_back(is_bare(cell) ? cell : unwrap(cell));
    stop = offset_ < text_.size() ? text_[offset_++] : '\n';
  } while (stop == separator_);
  offset_ += stop == '\r' && text_.substr(offset_).starts_with('\n') ? 1 : 0;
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
    if (open_quote_) {
      fail("a quoted cell is not closed, or text follows its closing quote");
    }
    for (std::size_t place = first_unnamed_; place < cells_.size(); ++place) {
      if (!cells_[place].empty() && (place >= may_hold_text_.size() || !may_hold_text_[place])) {
        fail(fmt::format("the cell {} is under no column; a decimal comma needs quotes or semicolons between cells",
                         excerpt(cells_[place])));
      }
    }
    if (!std::ranges::all_of(cells_, &std::string_view::empty) && !row_is_header()) {
      return true;
    }
  }
  check_decimal_marks();
  return false;
}

bool CsvReader::at_last_row() const {
  return text_.find_first_not_of(",;\t| \r\n", offset_) == std::string_view::npos;
}

std::int64_t CsvReader::integer(std::size_t column) const {
  const std::string_view cell = text(column);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
  if (error == std::errc() && end == cell.data() + cell.size()) {
    return value;
  }
  const auto whole = whole_number_with_decimals(std::string(cell));
  if (!whole) {
    fail(fmt::format("{} is {}, which is not a plain whole number", columns_[column], excerpt(cell)));
  }
  return *whole;
}

void CsvReader::note_decimal_mark(std::string_view number, std::size_t place) {
  if (mark_.symbol == 0) {
    // Spreadsheets pair decimal commas with semicolons, and decimal points with the other separators.
    const bool usual = (number[place] == ',') == (separator_ == ';');
    mark_ = {.symbol = number[place], .certain = usual, .first = {row_line_, std::string(number)}};
  }
  if (number[place] != mark_.symbol) {
    fail(fmt::format("{} and {} on line {} use different decimal marks; use one, and no thousands separators",
                     excerpt(number), excerpt(mark_.first.number), mark_.first.line));
  }
  mark_.certain = mark_.certain || !could_group_thousands(number, place);
}

void CsvReader::note_if_split(std::size_t column) {
  const std::size_t after = places_[column] + 1;
  if (!split_ && after < cells_.size() && !cells_[after].empty() && std::ranges::count(places_, after) == 0 &&
      std::ranges::all_of(cells_[after], is_digit)) {
    split_ = {row_line_, fmt::format("{},{}", text(column), cells_[after])};
  }
}

void CsvReader::check_decimal_marks() const {
  if (mark_.symbol != 0 && !mark_.certain) {
    reject(file_name_, mark_.first.line,
           fmt::format("the '{}' in {} could mark decimals or thousands; write numbers without thousands separators, "
                       "and one of them with other than three decimals",
                       mark_.symbol, excerpt(mark_.first.number)));
  }
  if (split_ && mark_.symbol != '.') {
    reject(file_name_, split_->line,
           fmt::format("{} could be one number, or a number and a remark; write numbers with decimal points",
                       excerpt(split_->number)));
  }
}

double CsvReader::number(std::size_t column) {
  constexpr std::string_view minus_sign = "\xE2\x88\x92";  // As Nordic spreadsheets write it.
  std::string_view cell = text(column);
  std::string respelled;
  if (cell.starts_with(minus_sign)) {
    cell = respelled.append("-").append(cell.substr(minus_sign.size()));
  }
  const std::size_t place =
      std::ranges::find_if(cell, [](char letter) { return letter == '.' || letter == ','; }) - cell.begin();
  const bool comma = place < cell.size() && cell[place] == ',';
  const auto value = comma ? parse_number(std::string(cell).replace(place, 1, ".")) : parse_number(cell);
  if (!value) {
    fail(fmt::format("{} is {}, which is not a plain number", columns_[column], excerpt(cell)));
  }
  if (place < cell.size()) {
    note_decimal_mark(cell, place);
  } else if (separator_ == ',') {
    note_if_split(column);
  }
  return *value;
}

void CsvReader::fail(std::string_view cause) const {
  reject(file_name_, row_line_, cause);
}

std::string csv_cell(std::string_view text) {
  if (text.find_first_of(",\"\r\n") == std::string_view::npos) {
    return std::string(text);
  }
  std::string cell = "\"";
  for (const char letter : text) {
    cell.append(letter == '"' ? 2 : 1, letter);
  }
  return cell + '"';
}

}  // namespace tieline::grid
