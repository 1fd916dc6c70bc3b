#include "study/stand_in.hpp"

#include <algorithm>
#include <optional>

#include "solver/area/network.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

grid::Grid network_of(const peer::LastEquivalent& last, SlackRule slack) {
  grid::Grid grid{.base_mva = solver::base_mva_at(last.base().base_decades())};
  const auto add = [&](const peer::Equivalent& island) {
    if (island.has_island() && !island.outline().halves().empty()) {
      const double rotation_rad = last.base().islands().at(static_cast<int>(island.island())).rotation_rad();
      add_ward_equivalent(island, rotation_rad, slack, grid);
    }
  };
  add(last.equivalent());
  std::ranges::for_each(last.equivalent().other_islands(), add);
  return grid;
}

/// Gives the grid the far end of every tie and DC line that the neighbours have to it. A tie that was not live in the
/// equivalent stays open. An equivalent does not say where a DC line ends, so that end takes whatever flows.
void join_to_present(CenterId center, const solver::PerCenter<peer::Outline>& present, grid::Grid& grid) {
  std::optional<grid::BusIndex> apart;
  const auto bus_apart = [&] { return apart ? *apart : apart.emplace(add_infinite_bus(grid)); };
  for (const auto& [neighbour, outline] : present) {
    for (const peer::Half& half : outline.halves()) {
      if (CenterId{half.peer()} != center) {
        continue;
      }
      auto tie = std::ranges::find(grid.ties, TieId{half.id()}, &grid::HalfTie::id);
      if (tie == grid.ties.end()) {
        tie = grid.ties.insert(tie, {.id = TieId{half.id()},
                                     .bus = bus_apart(),
                                     .circuit = {.x_pu = 1, .in_service = false},
                                     .own_half = true});
      }
      tie->peer = neighbour;
      tie->from_end = !half.from_end();
      tie->base_kv = half.base_kv();
    }
    for (const peer::DcEnd& end : outline.dc_ends()) {
      if (CenterId{end.peer()} == center) {
        grid.dc_terminals.push_back({.element = static_cast<std::int32_t>(end.line()),
                                     .bus = bus_apart(),
                                     .in_service = end.in_service(),
                                     .peer = neighbour,
                                     .end = end.from_end() ? grid::DcEnd::to : grid::DcEnd::from});
        grid.dc_terminals.back().set_flow(end.flow_mw());
      }
    }
  }
}

void join_to_each_other(solver::PerCenter<grid::Grid>& grids) {
  std::map<TieId, std::pair<CenterId, grid::HalfTie*>> first_ends;
  for (auto& [center, grid] : grids) {
    for (grid::HalfTie& tie : grid.ties) {
      if (const auto [found, is_first] = first_ends.try_emplace(tie.id, center, &tie); !is_first) {
        const auto& [other_center, other] = found->second;
        other->peer = center;
        tie.peer = other_center;
        tie.from_end = false;
      }
    }
  }
}

// The base case refuses a tie whose two owners differ on its impedance.
void state_as_neighbours_do(const solver::PerCenter<peer::Outline>& present, peer::Outline& outline) {
  for (peer::Half& half : *outline.mutable_halves()) {
    const auto neighbour = present.find(CenterId{half.peer()});
    if (neighbour == present.end()) {
      continue;
    }
    const peer::Half& other = *std::ranges::find(neighbour->second.halves(), half.id(), &peer::Half::id);
    half.set_own_half(other.own_half());
    half.set_r_pu(other.r_pu());
    half.set_x_pu(other.x_pu());
    half.set_b_pu(other.b_pu());
    half.set_g_pu(other.g_pu());
    half.set_g_asym_pu(other.g_asym_pu());
    half.set_b_asym_pu(other.b_asym_pu());
  }
}

}  // namespace

bool can_stand_in(CenterId absent, const peer::LastEquivalent& last) {
  return std::ranges::none_of(last.base().islands(), [absent](const peer::Island& island) {
    return island.no_solution() != peer::REASON_NONE && island.members_size() > 1 &&
           std::ranges::count(island.members(), raw(absent), &peer::Island::Member::center) > 0;
  });
}

solver::PerCenter<StandIn> stand_ins(const solver::PerCenter<peer::LastEquivalent>& absent,
                                     const solver::PerCenter<peer::Outline>& present, Physics physics) {
  solver::PerCenter<grid::Grid> grids;
  for (const auto& [center, last] : absent) {
    join_to_present(center, present, grids[center] = network_of(last, physics.slack));
  }
  join_to_each_other(grids);
  solver::PerCenter<StandIn> built;
  for (auto& [center, grid] : grids) {
    if (grid.buses.empty()) {
      add_infinite_bus(grid);
    }
    std::ranges::sort(grid.ties, {}, &grid::HalfTie::id);
    std::ranges::sort(grid.dc_terminals, {}, &grid::DcTerminal::element);
    for (auto element = static_cast<std::int32_t>(grid.branches.size()); grid::HalfTie & tie : grid.ties) {
      tie.element = ++element;
    }
    StandIn& stand_in = built[center];
    stand_in.area_case = solver::AreaSolver::create(center, {std::move(grid)}, {}, physics)->open({});
    stand_in.outline = stand_in.area_case->outline();
    state_as_neighbours_do(present, stand_in.outline);
  }
  return built;
}

}  // namespace tieline::study
