#include "solver/islands/dark_parts.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "grid/model/moves.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {

void declare_watched_pieces(const grid::Grid& grid, const Network& network, const Pieces& pieces,
                            peer::Outline& outline) {
  std::map<std::int64_t, std::set<int>> watched;
  for (std::size_t row = 0; row < grid.generators.size(); ++row) {
    if (const grid::Generator& unit = grid.generators[row]; network.units[row].carries_island()) {
      watched[pieces.piece_of(unit.bus)].insert(pieces.piece_of(unit.keeps_output ? unit.regulated_bus() : unit.bus));
    }
  }
  for (peer::Half& half : *outline.mutable_halves()) {
    if (const std::set<int>& others = watched[half.piece()];
        half.reaches_unit() && !others.contains(static_cast<int>(half.piece()))) {
      half.mutable_watched_pieces()->Assign(others.begin(), others.end());
    }
  }
}

void discount_stray_units(std::vector<Part>& parts, PerCenter<peer::Outline>& outlines) {
  for (Part& part : parts) {
    part.has_unit = false;
    for (const auto& [center, pieces] : part.pieces) {
      const auto is_here = [&, &id = center](std::uint32_t piece) { return part.holds(id, piece); };
      for (peer::Half& half : *outlines.at(center).mutable_halves()) {
        if (half.breaker() != peer::Half::CLOSED || !is_here(half.piece())) {
          continue;
        }
        if (!half.watched_pieces().empty() && std::ranges::none_of(half.watched_pieces(), is_here)) {
          half.set_reaches_unit(false);
          half.set_reaches_reference_unit(false);
          half.mutable_supply()->set_holds_voltage(false);
        }
        part.has_unit = part.has_unit || half.reaches_unit();
      }
    }
  }
}

TieIds dark_ties_of(const std::vector<Part>& parts, const PerCenter<peer::Outline>& outlines) {
  TieIds ties;
  for (const Part& part : parts) {
    if (!part.has_unit) {
      for_each_half(part, outlines, [&](CenterId, const peer::Half& half) { ties.Add(half.id()); });
    }
  }
  sort_unique(ties);
  return ties;
}

void cut_off_dark_buses(const TieIds& dark_ties, const Network& network, const Pieces& pieces, grid::Grid& grid) {
  if (!grid.placement || grid.placement->is_cut_off.empty()) {
    return;
  }
  std::set<int> dark{-1};
  for (const int tie : live_ties(network)) {
    if (std::ranges::binary_search(dark_ties, raw(grid.ties[tie].id))) {
      dark.insert(pieces.piece_of(grid.ties[tie].bus));
    }
  }
  const auto placement = std::make_shared<grid::Placement>(*grid.placement);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    placement->is_cut_off[bus] = placement->is_cut_off[bus] || dark.contains(pieces.piece_of(bus));
  }
  grid.placement = placement;
}

}  // namespace tieline::solver
