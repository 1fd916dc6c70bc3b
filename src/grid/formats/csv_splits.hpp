#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::grid {

/// Watches a comma-separated table for a number that an unquoted comma has split in two, as in 1,104.00. The rest of
/// the row then stands one column too far, and passes unnoticed where that ends in a column of remarks. Throws
/// InputError.
class SplitNumbers {
 public:
  /// `read_places` are those of the header's `width` columns that are read.
  SplitNumbers(std::string_view file_name, std::vector<std::size_t> read_places, std::size_t width);

  /// The cells are views of the file's text.
  void take_row(std::span<const std::string_view> cells, std::size_t line);
  /// The same for a row that has every cell, though some may be empty.
  void take_sparse_row(std::span<const std::string_view> cells, std::size_t line);
  /// After the last row.
  void require_certain() const;

 private:
  struct Suspect {
    std::size_t line = 0;
    std::string number;
  };

  struct Remarks {
    std::optional<Suspect> first_suspect;
    bool has_sure_ones = false;  ///< Which no comma can have split off.
  };

  /// Gives the number that a comma may have split.
  std::optional<Suspect> examine(std::span<const std::string_view> cells, std::size_t line);
  Remarks& like(std::string_view remark) { return remarks_.at(remark.find('.') == std::string_view::npos ? 0 : 1); }
  [[noreturn]] void refuse(const Suspect& suspect) const;

  std::string_view file_name_;
  std::vector<std::size_t> read_places_;
  std::vector<std::size_t> remark_places_;  ///< For each of those, the first one after it that is not read.
  std::size_t width_;
  std::array<Remarks, 2> remarks_;  ///< Whole numbers, then those with a decimal point.
};

}  // namespace tieline::grid
