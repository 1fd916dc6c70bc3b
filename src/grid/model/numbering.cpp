#include "grid/model/numbering.hpp"

#include <algorithm>
#include <string>

#include "grid/model/schema.hpp"

namespace tieline::grid {

std::int32_t table_size(const Grid& grid, Table table) {
  if (table > Table::dcline) {
    return grid.equipment ? static_cast<std::int32_t>(schema_of(table).size(grid)) : 0;
  }
  if (table == Table::dcline) {
    return static_cast<std::int32_t>(grid.dc_terminals.size());
  }
  if (table == Table::branch) {
    return static_cast<std::int32_t>(grid.branches.size() + grid.ties.size());
  }
  return static_cast<std::int32_t>(table == Table::bus ? grid.buses.size() : grid.generators.size());
}

std::int64_t number_at(const Grid& grid, Table table, std::int32_t position) {
  if (table > Table::dcline) {
    return static_cast<std::int64_t>(schema_of(table).columns.front().get(grid, position));
  }
  if (table == Table::dcline) {
    return grid.dc_terminals[position].element;
  }
  if (table == Table::branch) {
    return position < grid.branches.size() ? grid.branches[position].element
                                           : grid.ties[position - grid.branches.size()].element;
  }
  return table == Table::bus ? grid.buses[position].number : grid.generators[position].element;
}

std::optional<std::int64_t> longer_number(const Grid& grid, Table table, std::int64_t number) {
  const std::string digits = std::to_string(number);
  for (std::int32_t position = 0; position < table_size(grid, table); ++position) {
    if (const std::int64_t other = number_at(grid, table, position);
        other != number && std::to_string(other).starts_with(digits)) {
      return other;
    }
  }
  return std::nullopt;
}

Numbering::Numbering(const Grid& grid, Table table) : sorted_(table_size(grid, table)) {
  for (std::int32_t position = 0; position < sorted_.size(); ++position) {
    sorted_[position] = {number_at(grid, table, position), position};
  }
  // Most tables are in order already, but for the few ties at the end.
  const auto disordered = std::is_sorted_until(sorted_.begin(), sorted_.end());
  std::sort(disordered, sorted_.end());
  std::inplace_merge(sorted_.begin(), disordered, sorted_.end());
  if (table == Table::dcline) {
    const auto second_ends = std::ranges::unique(sorted_, {}, &decltype(sorted_)::value_type::first);
    sorted_.erase(second_ends.begin(), second_ends.end());
  }
}

std::optional<std::int32_t> Numbering::search(std::int64_t number) {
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
