#pragma once

// The HTTP answers in words and tables, for people.

#include <cstddef>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::cli {

/// Control characters become question marks: a name from a file must not steer the terminal.
std::string printable(std::string_view text);

/// A JSON string without its quotes, null as a dash, and an array joined by commas.
std::string text_of(const nlohmann::ordered_json& value);

std::string age_text(double age_s);
std::string combiner_text(const nlohmann::ordered_json& combiner);

/// Why a snapshot is pending or incomplete, and whom to call. For a published one, who combined it.
std::string explain(const nlohmann::ordered_json& state);
/// One line: the snapshot, its state and the above.
std::string state_line(const nlohmann::ordered_json& state);

class Table {
 public:
  using Row = std::vector<std::string>;

  /// A heading that starts with > is of a column of numbers, which is set flush right.
  explicit Table(Row headings) : rows_{std::move(headings)} {}

  void add(Row row) { rows_.push_back(std::move(row)); }
  /// Prints the title with the number of rows, then up to `most_rows` of them; 0 means all.
  void print(std::string_view title, std::size_t most_rows = 0) const;

 private:
  std::vector<Row> rows_;
};

}  // namespace tieline::cli
