#include "grid/model/bus_cells.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "grid/formats/csv_numbers.hpp"

namespace tieline::grid {

BusCells::BusCells(const Grid& grid)
    : grid_(grid), may_clash_(!grid.equipment && has_names(grid, Table::bus)), finder_(grid) {}

void BusCells::take(std::string_view cell) {
  if (!may_clash_) {
    return;
  }
  const std::optional<std::int64_t> number = parse_whole_number(cell);
  const BusIndex numbered = number ? finder_.by_number(Table::bus, *number).value_or(no_row) : no_row;
  const BusIndex named = finder_.by_name(Table::bus, cell).value_or(no_row);
  has_mere_number_ = has_mere_number_ || named == no_row;
  has_mere_name_ = has_mere_name_ || numbered == no_row;
  if (numbered != no_row && named != no_row && numbered != named && first_clash_.empty()) {
    first_clash_ = fmt::format(
        "{0} is one bus's number, and the name of bus {1}; give the buses by their numbers, with "
        "a plus sign, as in +{1}",
        cell, grid_.buses[named].number);
  }
}

void BusCells::require_one_meaning(std::string_view file_name) const {
  if (!first_clash_.empty() && (has_mere_name_ || !has_mere_number_)) {
    throw InputError(fmt::format("{}: {}", file_name, first_clash_));
  }
}

bool BusCells::needs_sign(BusIndex bus) {
  return may_clash_ && finder_.by_name(Table::bus, std::to_string(grid_.buses[bus].number)).value_or(bus) != bus;
}

}  // namespace tieline::grid
