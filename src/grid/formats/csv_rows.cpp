#include "grid/formats/csv_rows.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

constexpr std::size_t most_columns = 16384;

/// Tells most cells apart from those that need trimming or unquoting by one look at each end.
constexpr bool is_bare(std::string_view cell) {
  const auto is_plain = [](unsigned char letter) { return letter > '"' && letter < 0x80; };
  return cell.empty() || (is_plain(cell.front()) && is_plain(cell.back()));
}

}  // namespace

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

void CsvRows::use_separator(char separator) {
  separator_ = separator;
  ends_cell_ = {};
  ends_cell_[separator] = ends_cell_['\n'] = ends_cell_['\r'] = true;
}

std::string_view CsvRows::read_quoted_cell() {
  const std::size_t start = ++offset_;
  std::string* unescaped = nullptr;
  for (std::size_t piece = start; offset_ < text_.size(); ++offset_) {
    next_line_ += text_[offset_] == '\n' ? 1 : 0;
    quotes_line_end_ = quotes_line_end_ || text_[offset_] == '\n' || text_[offset_] == '\r';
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

std::string_view CsvRows::read_plain_cell() {
  const char* const start = text_.data() + offset_;
  const char* const end =
      std::find_if(start, text_.data() + text_.size(), [this](unsigned char letter) { return ends_cell_[letter]; });
  offset_ += end - start;
  return {start, end};
}

std::string_view CsvRows::unwrap(std::string_view cell) {
  cell = trimmed(cell);
  if (cell.starts_with('"')) {
    offset_ = cell.data() - text_.data();
    cell = trimmed(read_quoted_cell());
    open_quote_ |= !trimmed(read_plain_cell()).empty();
  }
  return cell;
}

void CsvRows::read_row() {
  cells_.clear();
  unescaped_.clear();
  open_quote_ = false;
  quotes_line_end_ = false;
  row_offset_ = offset_;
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

void CsvRows::require_closed_quotes() const {
  if (open_quote_) {
    fail("a quoted cell is not closed, or text follows its closing quote");
  }
}

void CsvRows::fail(std::string_view cause) const {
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
