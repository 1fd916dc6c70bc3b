#include "grid/csv.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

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

/// Whether the mark at `place` could group thousands, as in 1,234 or -12.500.
bool could_group_thousands(std::string_view number, std::size_t place) {
  const std::size_t first = is_digit(number.front()) ? 0 : 1;
  return place > first && place - first <= 3 && number[first] != '0' && number.size() - place == 4 &&
         std::all_of(number.begin() + place + 1, number.end(), is_digit);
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

void CsvReader::read_row() {
  cells_.clear();
  unescaped_.clear();
  open_quote_ = false;
  row_line_ = next_line_++;
  const auto read_plain_cell = [this] {
    const char* const start = text_.data() + offset_;
    const char* const end = std::find_if(start, text_.data() + text_.size(), [separator = separator_](char letter) {
      return letter == separator || letter == '\n' || letter == '\r';
    });
    offset_ += end - start;
    return trimmed({start, end});
  };
  for (char stop = separator_; stop == separator_;) {
    std::string_view cell = read_plain_cell();
    if (cell.starts_with('"')) {
      offset_ = cell.data() - text_.data();
      cell = trimmed(read_quoted_cell());
      open_quote_ |= !read_plain_cell().empty();
    }
    if (cells_.size() == most_columns) {
      fail(fmt::format("the row has more than {} cells", most_columns));
    }
    cells_.push_back(cell);
    stop = offset_ < text_.size() ? text_[offset_++] : '\n';
    offset_ += stop == '\r' && text_.substr(offset_).starts_with('\n') ? 1 : 0;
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
    if (open_quote_) {
      fail("a quoted cell is not closed, or text follows its closing quote");
    }
    bool blank = true;
    for (std::size_t place = 0; place < cells_.size(); ++place) {
      blank &= cells_[place].empty();
      if (!cells_[place].empty() && (place >= may_hold_text_.size() || !may_hold_text_[place])) {
        fail(fmt::format("the cell {} is under no column; a decimal comma needs quotes or semicolons between cells",
                         excerpt(cells_[place])));
      }
    }
    if (!blank && !row_is_header()) {
      return true;
    }
  }
  if (mark_.symbol != 0 && !mark_.certain) {
    reject(file_name_, mark_.first_line,
           fmt::format("the '{}' in {} could mark decimals or thousands; write numbers without thousands separators, "
                       "and one of them with other than three decimals",
                       mark_.symbol, excerpt(mark_.first_number)));
  }
  return false;
}

bool CsvReader::at_last_row() const {
  return text_.find_first_not_of(",;\t| \r\n", offset_) == std::string_view::npos;
}

std::int64_t CsvReader::integer(std::size_t column) const {
  const std::string_view cell = text(column);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
  // A spreadsheet may add decimals to a whole number. Three of them could be thousands, and 1.23E+05 has lost digits.
  const std::string_view rest(end, cell.data() + cell.size());
  if (error != std::errc() || !(rest.empty() || rest == ".0" || rest == ",0" || rest == ".00" || rest == ",00")) {
    fail(fmt::format("{} is {}, which is not a plain whole number", columns_[column], excerpt(cell)));
  }
  return value;
}

void CsvReader::note_decimal_mark(std::string_view number, std::size_t place) {
  if (mark_.symbol == 0) {
    // Spreadsheets pair decimal commas with semicolons, and decimal points with the other separators.
    const bool usual = (number[place] == ',') == (separator_ == ';');
    mark_ = {.symbol = number[place], .certain = usual, .first_line = row_line_, .first_number = std::string(number)};
  }
  if (number[place] != mark_.symbol) {
    fail(fmt::format("{} and {} on line {} use different decimal marks; use one, and no thousands separators",
                     excerpt(number), excerpt(mark_.first_number), mark_.first_line));
  }
  mark_.certain = mark_.certain || !could_group_thousands(number, place);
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
