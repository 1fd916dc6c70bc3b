#include "grid/model/boundaries.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"

namespace tieline::grid {

Grid with_boundaries(Grid grid, CenterId center, std::span<const Boundary> boundaries) {
  if (!grid.equipment || grid.ties.empty()) {
    return grid;
  }
  const auto equipment = std::make_shared<Equipment>(*grid.equipment);
  grid.equipment = equipment;
  for (std::int32_t position = 0; position < std::ssize(grid.ties); ++position) {
    HalfTie& tie = grid.ties[position];
    TieDetail& detail = equipment->ties[position];
    if (detail.boundary.empty()) {
      if (const auto taken = std::ranges::find(boundaries, tie.id, &Boundary::tie); taken != boundaries.end()) {
        throw InputError(fmt::format("{} has the id {}, which the federation gives to the boundary {}",
                                     designation(grid, Table::tie, position), raw(tie.id), taken->name));
      }
      continue;
    }
    const auto found = std::ranges::find(boundaries, detail.boundary, &Boundary::name);
    const bool is_paired = found != boundaries.end() && (found->from == center || found->to == center);
    tie.own_half = true;
    tie.from_end = !is_paired || found->from == center;
    tie.id = is_paired ? found->tie : TieId{};
    tie.peer = !is_paired ? CenterId{} : tie.from_end ? found->to : found->from;
    detail.agreed_kv = is_paired && found->base_kv != tie.base_kv ? found->base_kv : 0;
  }
  return grid;
}

}  // namespace tieline::grid
