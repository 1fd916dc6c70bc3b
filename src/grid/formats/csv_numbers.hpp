#pragma once

// Numbers as spreadsheets spell them. A spelling that could mean two numbers is refused.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tieline::grid {

/// Takes 12, 12.00 and 1.2E+01. But 1.000 could be a thousand, and 1.23E+05 has lost digits.
std::optional<std::int64_t> parse_whole_number(std::string_view cell);

/// Reads one file's numbers, which together show what their points or commas mean. Throws InputError.
class DecimalReader {
 public:
  DecimalReader() = default;
  DecimalReader(std::string_view file_name, char separator) : file_name_(file_name), separator_(separator) {}

  /// Empty if `cell` is no number. `remark` is the next cell, if no column that is read has it: an unquoted decimal
  /// comma would push the decimals there.
  std::optional<double> read(std::string_view cell, std::string_view remark, std::size_t line);
  /// After the last row.
  void require_certain() const;

 private:
  struct Sighting {
    std::size_t line = 0;
    std::string number;
  };

  void note_mark(std::string_view number, std::size_t place, std::size_t line);

  std::string_view file_name_;
  char separator_ = ',';
  char mark_ = 0;
  bool mark_is_decimal_ = false;  ///< It cannot be a thousands separator.
  Sighting first_marked_;
  std::optional<Sighting> first_split_;
};

}  // namespace tieline::grid
