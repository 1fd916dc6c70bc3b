#include "solver/islands/division.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "base/rules.hpp"
#include "solver/islands/dark_parts.hpp"
#include "solver/islands/dc_lines.hpp"
#include "solver/islands/shared_circuits.hpp"
#include "solver/islands/shared_pockets.hpp"

namespace tieline::solver {
namespace {

peer::BaseResult alone(const peer::BaseResult& base, const center::IslandState& state) {
  peer::BaseResult result;
  result.set_rotation_rad(state.rotation_rad());
  if (state.island() >= first_untied_island) {
    return result;
  }
  const peer::Island& island = base.islands().at(static_cast<int>(state.island()));
  result.set_rotation_rad(island.rotation_rad());
  result.set_max_tie_mismatch_pu(base.max_tie_mismatch_pu());
  for (const std::uint32_t id : island.ties()) {
    const auto known = std::lower_bound(base.ties().begin(), base.ties().end(), id,
                                        [](const peer::TieFlow& tie, std::uint32_t other) { return tie.id() < other; });
    peer::TieFlow& tie = *result.add_ties();
    if (known != base.ties().end() && known->id() == id) {
      tie = *known;
    }
    tie.set_id(id);
    tie.set_energised(true);
  }
  return result;
}

}  // namespace

Division::Division(std::shared_ptr<const ModelSolver> solver, grid::Grid at_snapshot, const Terms& terms) {
  const Physics physics = solver->physics();
  const auto grid = std::make_shared<grid::Grid>(std::move(at_snapshot));
  grid->working_base_mva = base_mva_at(terms.base_decades);
  share_circuits(terms.shared_circuits, *grid);
  const auto network = std::make_shared<Network>(build_network(*grid, physics));
  pieces_.emplace(*network);
  if (!terms.dark_ties.empty() && stop_regulating_dark_buses(terms.dark_ties, *network, *pieces_, *grid)) {
    *network = build_network(*grid, physics);
    pieces_.emplace(*network);
  }
  if (terms.idle_units.share) {
    let_idle_units_share(terms.idle_units, *network, *pieces_, *grid);
  }
  if (start_outsiders(terms.fed_pieces, solver->center(), *pieces_, *grid) || terms.idle_units.share) {
    *network = build_network(*grid, physics);
    pieces_.emplace(*network);
  }
  if (!grid->dc_terminals.empty() && rule::joins_dc_terminals(physics.rules)) {
    run_lone_ends(terms.lone_dc_ends, *grid);
    link_dc_lines(*grid, *pieces_);
    *network = build_network(*grid, physics);
  }
  if (rule::islands_tell_what_is_live(physics.rules)) {
    cut_off_dark_buses(terms.dark_ties, *network, *pieces_, *grid);
  }
  whole_ = {std::move(solver), grid, network};
}

std::vector<int> Division::island_of_bus(const std::vector<Names>& islands) const {
  std::vector<int> by_piece(whole_.network->tie_count() + pieces_->all().size(), -1);
  for (int island = 0; island < std::ssize(islands); ++island) {
    for (const std::uint32_t piece : islands[island]) {
      by_piece.at(piece) = island;
    }
  }
  std::vector<int> by_bus(whole_.network->bus_count());
  for (Node bus = 0; bus < std::ssize(by_bus); ++bus) {
    by_bus[bus] = pieces_->piece_of(bus) < 0 ? -1 : by_piece[pieces_->piece_of(bus)];
  }
  return by_bus;
}

std::vector<IslandModel> Division::models_of(const std::vector<Names>& islands) const {
  const auto is_most = [this](const Names& island) {
    int buses = 0;
    for (const std::uint32_t piece : island) {
      buses += pieces_->all().at(static_cast<int>(piece)).bus_count;
    }
    return 2 * buses > whole_.network->bus_count();
  };
  const std::scoped_lock lock(mutex_);
  std::vector<Names> lacking;
  std::ranges::copy_if(islands, std::back_inserter(lacking),
                       [&](const Names& island) { return !is_most(island) && !parts_.contains(island); });
  if (!lacking.empty()) {
    auto name = lacking.begin();
    for (grid::Selection& selection : grid::select(whole_.solver->model(), island_of_bus(lacking), lacking.size())) {
      auto grid = std::make_shared<const grid::Grid>(grid::part_of(*whole_.grid, selection));
      auto network = std::make_shared<const Network>(build_network(*grid, whole_.solver->physics()));
      auto solver = whole_.solver->solver_of(selection);
      parts_[*name++] = {std::move(solver), std::move(grid), std::move(network),
                         std::make_shared<const grid::Selection>(std::move(selection))};
    }
  }
  std::vector<IslandModel> models(islands.size());
  std::ranges::transform(islands, models.begin(),
                         [&](const Names& island) { return is_most(island) ? whole_ : parts_.at(island); });
  return models;
}

Division::Islands Division::islands_in(const peer::BaseResult& base,
                                       const google::protobuf::RepeatedPtrField<center::IslandState>& states) const {
  Islands islands;
  std::vector<Names> names;
  const auto add = [&](const center::IslandState& state) {
    Names& pieces = names.emplace_back();
    for (const std::uint32_t bus : state.buses()) {
      require(bus < whole_.grid->buses.size(), "a saved island's buses are its model's");
      pieces.push_back(pieces_->piece_of(static_cast<Node>(bus)));
    }
    islands.all.emplace_back(state.island());
  };
  for (const center::IslandState& state : states) {
    if (state.has_state()) {
      add(state);
      islands.all.back().saved = &state.state();
      islands.all.back().result = alone(base, state);
    }
  }
  auto island = islands.all.begin();
  for (IslandModel& model : models_of(names)) {
    (island++)->model = std::move(model);
  }

  for (const center::IslandState& state : states) {
    if (!state.has_state()) {
      add(state);
    }
  }
  for (int number = 0; number < base.islands_size(); ++number) {
    for (const peer::Island::Member& member : base.islands(number).members()) {
      if (CenterId{member.center()} == whole_.solver->center() &&
          base.islands(number).no_solution() != peer::REASON_NONE && !member.pieces().empty()) {
        names.emplace_back(member.pieces().begin(), member.pieces().end());
        islands.all.emplace_back(number);
      }
    }
  }
  islands.of_bus = island_of_bus(names);
  return islands;
}

}  // namespace tieline::solver
