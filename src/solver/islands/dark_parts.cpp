#include "solver/islands/dark_parts.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "grid/model/moves.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

std::set<int> dark_pieces(const TieIds& dark_ties, const Network& network, const Pieces& pieces,
                          const grid::Grid& grid) {
  std::set<int> dark{-1};
  for (const int tie : live_ties(network)) {
    if (std::ranges::binary_search(dark_ties, raw(grid.ties[tie].id))) {
      dark.insert(pieces.piece_of(grid.ties[tie].bus));
    }
  }
  return dark;
}

}  // namespace

void declare_watched_pieces(const grid::Grid& grid, const Network& network, const Pieces& pieces,
                            peer::Outline& outline) {
  std::map<std::int64_t, std::set<int>> watched;
  std::set<std::int64_t> with_slack;
  for (std::size_t row = 0; row < grid.generators.size(); ++row) {
    if (const grid::Generator& unit = grid.generators[row]; network.units[row].carries_island()) {
      if (!unit.keeps_output) {
        with_slack.insert(pieces.piece_of(unit.bus));
      }
      if (unit.keeps_output || (unit.regulates && unit.qmax_mvar > unit.qmin_mvar)) {
        watched[pieces.piece_of(unit.bus)].insert(pieces.piece_of(unit.regulated_bus()));
      }
    }
  }
  for (peer::Half& half : *outline.mutable_halves()) {
    if (const std::set<int>& others = watched[half.piece()];
        half.reaches_unit() && !others.empty() && !others.contains(static_cast<int>(half.piece()))) {
      half.mutable_watched_pieces()->Assign(others.begin(), others.end());
      if (with_slack.contains(half.piece())) {
        half.add_watched_pieces(half.piece());
      }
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
        const auto is_held_here = [&](std::uint32_t piece) { return piece != half.piece() && is_here(piece); };
        if (!half.watched_pieces().empty() && std::ranges::none_of(half.watched_pieces(), is_held_here)) {
          const bool shares_slack = std::ranges::count(half.watched_pieces(), half.piece()) > 0;
          half.set_reaches_unit(shares_slack);
          half.set_reaches_reference_unit(shares_slack && half.reaches_reference_unit());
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

bool stop_regulating_dark_buses(const TieIds& dark_ties, const Network& network, const Pieces& pieces,
                                grid::Grid& grid) {
  const std::set<int> dark = dark_pieces(dark_ties, network, pieces, grid);
  bool has_stopped = false;
  for (grid::Generator& unit : grid.generators) {
    if (unit.in_service && unit.regulates && dark.contains(pieces.piece_of(unit.regulated_bus())) &&
        !dark.contains(pieces.piece_of(unit.bus))) {
      unit.regulates = false;
      has_stopped = true;
    }
  }
  return has_stopped;
}

void cut_off_dark_buses(const TieIds& dark_ties, const Network& network, const Pieces& pieces, grid::Grid& grid) {
  if (!grid.placement || grid.placement->is_cut_off.empty()) {
    return;
  }
  const std::set<int> dark = dark_pieces(dark_ties, network, pieces, grid);
  const auto placement = std::make_shared<grid::Placement>(*grid.placement);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    placement->is_cut_off[bus] = placement->is_cut_off[bus] || dark.contains(pieces.piece_of(bus));
  }
  grid.placement = placement;
}

}  // namespace tieline::solver
