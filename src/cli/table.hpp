#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::cli {

/// Text in aligned columns, for a terminal.
class Table {
 public:
  using Row = std::vector<std::string>;

  /// A heading that starts with > is of a column of numbers, which is set flush right.
  explicit Table(Row headings) : headings_(std::move(headings)) {}

  void add(Row row) { rows_.push_back(std::move(row)); }
  /// Counts a row in place of `add`, if `print` will not show it. That spares a long list its formatting.
  bool skips_row(std::size_t most_rows) {
    const bool is_full = most_rows > 0 && rows_.size() >= most_rows;
    skipped_ += is_full ? 1 : 0;
    return is_full;
  }
  /// Counts rows that were never read.
  void skip(std::size_t count) { skipped_ += count; }
  /// Prints the title with the number of rows, then up to `most_rows` of them; 0 means all.
  void print(std::string_view title, std::size_t most_rows) const;

 private:
  Row headings_;
  std::vector<Row> rows_;
  std::size_t skipped_ = 0;
};

}  // namespace tieline::cli
