#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/formats/csv_numbers.hpp"
#include "grid/formats/csv_rows.hpp"
#include "grid/formats/csv_splits.hpp"

namespace tieline::grid {

/// Reads a table as spreadsheets and energy-management systems export it: any of four separators, either decimal
/// mark, quotes, title and blank rows, and columns in any order and letter case. Every failure throws InputError.
class CsvReader : public CsvRows {
 public:
  /// Finds the header, which must name all of `columns`. One of them is "element". Cells are then asked for by their
  /// position in `columns`. No line that reads as a row of data is passed over as a title or a remark.
  CsvReader(std::string_view text, std::string_view file_name, std::initializer_list<std::string_view> columns);

  /// For text that has been judged before.
  void trust_commas() { splits_.reset(); }
  /// Moves to the next row with content. False at the end of the file.
  bool next();
  /// Whether only blank rows follow.
  [[nodiscard]] bool at_last_row() const;
  /// Whether nothing at all follows this cell, so that a cut could have shortened it.
  [[nodiscard]] bool ends_file(std::size_t column) const {
    return std::to_address(text(column).end()) == std::to_address(text_.end());
  }
  /// The remark after this cell, if only a comma and a space part them, as they would the words of one text.
  [[nodiscard]] std::string_view run_on(std::size_t column) const;

  /// Without quotes and surrounding spaces; valid until `next`.
  [[nodiscard]] std::string_view text(std::size_t column) const {
    return places_[column] < cells_.size() ? cells_[places_[column]] : std::string_view();
  }
  [[nodiscard]] std::int64_t integer(std::size_t column) const;
  double number(std::size_t column);

 private:
  void require_header();
  [[nodiscard]] bool row_is_header() const;
  bool find_header(std::vector<std::string_view>& closest_missing);
  [[nodiscard]] bool is_known_column(std::size_t place) const;
  void check_column_names() const;
  void check_title_rows();
  void check_quoted_lines() const;

  std::vector<std::string_view> columns_;
  std::vector<std::size_t> places_;  ///< Of each column within a row.
  std::vector<bool> may_hold_text_;  ///< By place.
  std::size_t first_unnamed_ = 0;
  DecimalReader numbers_;
  std::optional<SplitNumbers> splits_;  ///< Where commas part the cells.
};

}  // namespace tieline::grid
