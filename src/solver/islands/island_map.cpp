#include "solver/islands/island_map.hpp"

#include "base/malformed.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/topology.hpp"

namespace tieline::solver {
namespace {

using OwnIsland = SettledArea::OwnIsland;

std::shared_ptr<const Settled> dark_area(const AreaSolver& owner, double slack) {
  const grid::Grid grid{.buses = {{.type = grid::BusType::isolated}}};
  const auto solver =
      std::make_shared<const ModelSolver>(owner.center(), grid::Model{grid}, std::vector<OutageKey>(), owner.physics());
  center::SavedState saved;
  saved.set_slack(slack);
  saved.add_vm(1);
  saved.add_va(0);
  saved.mutable_modes()->push_back(raw(Mode::scheduled));
  return std::make_shared<const Settled>(solver, solver->layout(), grid, build_network(grid, owner.physics()),
                                         peer::BaseResult(), saved);
}

/// Notes where an outage's elements stand.
struct ReplicaDiscovery {
  std::set<std::uint32_t> islands;
  std::optional<std::uint32_t> first_solved;
  bool changes_unsolved = false;

  void note(const OwnIsland* island, bool is_live) {
    if (island == nullptr) {
      return;
    }
    if (island->base && !first_solved) {
      first_solved = island->number;
    }
    if (is_live && island->base) {
      islands.insert(island->number);
    } else if (is_live) {
      changes_unsolved = true;
    }
  }
};

}  // namespace

IslandMap::IslandMap(std::shared_ptr<const SettledArea> area, const PerCenter<peer::Equivalent>& others)
    : area_(std::move(area)) {
  std::map<std::uint32_t, PerCenter<const peer::Equivalent*>> members;
  for (const auto& [center, first] : others) {
    if (first.has_island()) {
      members[first.island()][center] = &first;
    }
    for (const peer::Equivalent& other : first.other_islands()) {
      members[other.island()][center] = &other;
    }
    for (const peer::DcEnd& end : first.untied_dc_ends()) {
      far_ends_[id_of(center, end)].push_back({center});
    }
  }
  for (const auto& [number, center] : area_->members()) {
    require(others.empty() || center == area_->whole().solver->center() || members[number].contains(center),
            "every area of an island gives its equivalent there");
  }
  for (const auto& [number, equivalents] : members) {
    for (const auto& [center, equivalent] : equivalents) {
      note(center, *equivalent);
      if (area_->find(number) == nullptr) {
        foreign_[number][center] = *equivalent;
      }
    }
  }
  for (const OwnIsland& island : area_->islands()) {
    if (island.base) {
      views_[island.number] = view_interconnection(island.base->area(), members[island.number]);
    }
  }
}

void IslandMap::note(CenterId center, const peer::Equivalent& equivalent) {
  for (const peer::Half& half : equivalent.outline().halves()) {
    island_of_tie_[TieId{half.id()}] = equivalent.island();
  }
  for (const peer::DcEnd& end : equivalent.outline().dc_ends()) {
    far_ends_[id_of(center, end)].push_back({center, equivalent.island()});
  }
}

std::shared_ptr<const OwnerView> IslandMap::view_of(std::uint32_t island) const {
  if (const auto own = views_.find(island); own != views_.end()) {
    return own->second;
  }
  PerCenter<const peer::Equivalent*> members;
  for (const auto& [center, equivalent] : foreign_.at(island)) {
    members[center] = &equivalent;
  }
  return view_interconnection(dark_area(*area_->whole().solver, members.begin()->second->slack()), members);
}

std::optional<std::uint32_t> IslandMap::island_of(TieId tie) const {
  const auto found = island_of_tie_.find(tie);
  return found == island_of_tie_.end() ? std::nullopt : std::optional(found->second);
}

std::span<const IslandMap::FarEnd> IslandMap::far_ends(const DcLineId& line) const {
  const auto found = far_ends_.find(line);
  return found == far_ends_.end() ? std::span<const FarEnd>() : found->second;
}

IslandMap::Reach IslandMap::reach_of(int outage) const {
  const grid::Grid& grid = *area_->whole().grid;
  const grid::Outage lost = grid::without_trips(area_->whole().solver->model().outages[outage]);
  ReplicaDiscovery found;
  for (const int branch : lost.branches) {
    const Line& line = area_->whole().network->lines[branch];
    found.note(area_->island_at(line.from), line.live);
    found.note(area_->island_at(line.to), line.live);
  }
  for (const int unit : lost.generators) {
    found.note(area_->island_at(grid.generators[unit].bus), grid.generators[unit].in_service);
  }
  for (const int tie : lost.ties) {
    const OwnIsland* island = area_->island_at(grid.ties[tie].bus);
    found.note(island, island != nullptr && island->base && grid.ties[tie].circuit.in_service);
    // If it is open at this end, the island at the other may still charge it.
    found.changes_unsolved = found.changes_unsolved || area_->is_live_in_unsolved_island(grid.ties[tie].id);
    if (const auto far = island_of(grid.ties[tie].id)) {
      found.islands.insert(*far);
    }
  }
  for (const int position : grid::terminals_of(grid, lost)) {
    const grid::DcTerminal& terminal = grid.dc_terminals[position];
    const OwnIsland* island = area_->island_at(terminal.bus);
    found.note(island, terminal.in_service);
    if (terminal.peer != CenterId{}) {
      const DcLineId line = id_of(area_->whole().solver->center(), DcLink{raw(terminal.peer), terminal.link});
      // Areas tell only of their solved islands.
      const bool runs = island != nullptr && island->base && island->runs(position);
      found.changes_unsolved = found.changes_unsolved || (runs && far_ends(line).empty());
    }
  }
  if (const AreaControls* controls = lost.further.empty() ? nullptr : area_->controls()) {
    for (const Node bus : controls->buses_of(controls->schemes_of(outage))) {
      found.note(area_->island_at(bus), true);
    }
  }
  if (found.changes_unsolved) {
    return {.unstudied = peer::OutageResult::ISLAND_UNSOLVED};
  }
  // One that changes nothing is asked about like any other, so that peers do not learn what is out of service.
  if (found.islands.empty() && found.first_solved) {
    return {{*found.first_solved}};
  }
  return {std::move(found.islands)};
}

}  // namespace tieline::solver
