#include "grid/numbering.hpp"

#include <algorithm>

namespace tieline::grid {

std::int32_t table_size(const Grid& grid, Table table) {
  if (table == Table::branch) {
    return static_cast<std::int32_t>(grid.branches.size() + grid.ties.size());
  }
  return static_cast<std::int32_t>(table == Table::bus ? grid.buses.size() : grid.generators.size());
}

std::int64_t number_at(const Grid& grid, Table table, std::int32_t position) {
  if (table == Table::branch) {
    return position < grid.branches.size() ? grid.branches[position].element
                                           : grid.ties[position - grid.branches.size()].element;
  }
  return table == Table::bus ? grid.buses[position].number : grid.generators[position].element;
}

Numbering::Numbering(const Grid& grid, Table table) : sorted_(table_size(grid, table)) {
  auto entries = sorted_;
  for (std::int32_t position = 0; position < entries.size(); ++position) {
    entries[position] = {number_at(grid, table, position), position};
  }
  // Most tables are in order already, but for the few ties at the end.
  const auto disordered = std::is_sorted_until(entries.begin(), entries.end());
  std::sort(disordered, entries.end());
  std::merge(entries.begin(), disordered, disordered, entries.end(), sorted_.begin());
}

std::optional<std::int32_t> Numbering::find(std::int64_t number) {
  constexpr std::size_t look_ahead = 8;
  for (std::size_t i = last_found_; i < std::min(last_found_ + look_ahead, sorted_.size()); ++i) {
    if (sorted_[i].first == number) {
      last_found_ = i;
      return sorted_[i].second;
    }
  }
  const auto found = std::lower_bound(sorted_.begin(), sorted_.end(), std::pair(number, 0));
  if (found == sorted_.end() || found->first != number) {
    return std::nullopt;
  }
  last_found_ = found - sorted_.begin();
  return found->second;
}

std::optional<std::int32_t> Numbering::repeated() const {
  const auto twin = std::adjacent_find(sorted_.begin(), sorted_.end(),
                                       [](const auto& left, const auto& right) { return left.first == right.first; });
  return twin == sorted_.end() ? std::nullopt : std::optional(std::next(twin)->second);
}

}  // namespace tieline::grid
