#pragma once

#include <array>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::grid {

/// Cuts text into rows and cells, for the readers that know what they mean. Every failure throws InputError.
class CsvRows {
 public:
  [[nodiscard]] std::size_t line() const { return row_line_; }
  [[noreturn]] void fail(std::string_view cause) const;

 protected:
  CsvRows(std::string_view text, std::string_view file_name) : text_(text), file_name_(file_name) {}

  void use_separator(char separator);
  void move_to(std::size_t offset, std::size_t line) {
    offset_ = offset;
    next_line_ = line;
  }
  /// Fills `cells_`, without quotes and surrounding spaces.
  void read_row();
  void require_closed_quotes() const;

  std::string_view text_;
  std::string_view file_name_;
  char separator_ = ',';
  std::size_t offset_ = 0;
  std::size_t row_offset_ = 0;
  std::size_t next_line_ = 1;
  std::size_t row_line_ = 0;
  bool quotes_line_end_ = false;
  std::vector<std::string_view> cells_;

 private:
  std::string_view read_plain_cell();
  std::string_view read_quoted_cell();
  std::string_view unwrap(std::string_view cell);

  std::array<bool, 256> ends_cell_{};  ///< By letter.
  bool open_quote_ = false;
  std::deque<std::string> unescaped_;  ///< Backs the cells that held doubled quotes.
};

/// Without the spaces that a cell loses when it is read.
std::string_view trimmed(std::string_view cell);

/// `text` as one cell, which is read back unchanged.
std::string csv_cell(std::string_view text);

}  // namespace tieline::grid
