#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

std::int32_t table_size(const Grid& grid, Table table);
/// The number by which files and results name a position.
std::int64_t number_at(const Grid& grid, Table table, std::int32_t position);
/// Another number of the table that begins with the digits of `number`, and so could have been cut down to it.
std::optional<std::int64_t> longer_number(const Grid& grid, Table table, std::int64_t number);

/// Finds positions by those numbers. Numbers asked for in rising order cost no search.
class Numbering {
 public:
  Numbering(const Grid& grid, Table table);

  std::optional<std::int32_t> find(std::int64_t number) {
    constexpr std::size_t look_ahead = 8;
    for (std::size_t i = last_found_; i < std::min(last_found_ + look_ahead, sorted_.size()); ++i) {
      if (sorted_[i].first == number) {
        last_found_ = i;
        return sorted_[i].second;
      }
    }
    return search(number);
  }
  /// A position whose number an earlier position has too.
  [[nodiscard]] std::optional<std::int32_t> repeated() const;

 private:
  std::optional<std::int32_t> search(std::int64_t number);

  std::vector<std::pair<std::int64_t, std::int32_t>> sorted_;
  std::size_t last_found_ = 0;
};

}  // namespace tieline::grid
