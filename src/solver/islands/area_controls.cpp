#include "solver/islands/area_controls.hpp"

#include <algorithm>
#include <tuple>

#include "grid/model/dc_lines.hpp"
#include "grid/model/moved_state.hpp"
#include "grid/model/topology.hpp"
#include "solver/controls/devices.hpp"
#include "solver/islands/settled_area.hpp"

namespace tieline::solver {

using grid::Table;

AreaControls::AreaControls(const SettledArea& area) : area_(area), movables_(*area.whole().grid) {
  const ModelSolver& solver = *area.whole().solver;
  for (std::size_t outage = 0; outage < solver.keys().size(); ++outage) {
    for (const grid::TableRow scheme : solver.model().outages[outage].further) {
      armed_for_[scheme.position].insert(solver.keys()[outage]);
    }
  }
  const auto add_idle = [this](const auto& devices, const std::vector<grid::BusIndex>& buses) {
    for (std::size_t row = 0; row < devices.size(); ++row) {
      if (devices[row].retained && !devices[row].in_service) {
        idle_bays_.insert(buses[row]);
      }
    }
  };
  add_idle(movables_.equipment().loads, area.whole().grid->placement->bus_of_load);
  add_idle(movables_.equipment().shunts, area.whole().grid->placement->bus_of_shunt);
}

bool AreaControls::takes_anything(const grid::Outage& named) const {
  const grid::Grid& grid = *area_.whole().grid;
  const auto is_lit = [this](Node bus) { return area_.island_at(bus) != nullptr && !idle_bays_.contains(bus); };
  const auto any = [](const auto& positions, const auto& rows, const auto& is_live) {
    return std::ranges::any_of(positions, [&](std::int32_t position) { return is_live(rows[position]); });
  };
  // A tie or a DC line also depends on its far end, which only the solved island knows.
  const auto in_solved_island = [this](Node bus, const auto& is_live) {
    const SettledArea::OwnIsland* island = area_.island_at(bus);
    return island != nullptr && island->base && is_live(*island);
  };
  const auto is_charged = [&](int tie) {
    return in_solved_island(grid.ties[tie].bus, [tie](const SettledArea::OwnIsland& island) {
      const std::optional<int> place = island.model.in_island(&grid::Selection::ties, tie);
      return place && island.network().lines[island.network().branch_count + *place].live;
    });
  };
  const auto carries = [&](int terminal) {
    return in_solved_island(grid.dc_terminals[terminal].bus,
                            [terminal](const SettledArea::OwnIsland& island) { return island.runs(terminal); });
  };
  const auto runs = [&](const auto& unit) { return unit.in_service && is_lit(unit.bus); };
  return any(named.generators, grid.generators, runs) || std::ranges::any_of(terminals_of(grid, named), carries) ||
         std::ranges::any_of(named.ties, is_charged) || any(named.branches, grid.branches, [&](const auto& line) {
           return line.circuit.in_service && is_lit(line.from) && is_lit(line.to);
         });
}

Moves AreaControls::schemes_of(int outage) const {
  const ModelSolver& solver = *area_.whole().solver;
  Moves schemes;
  for (const grid::TableRow scheme : solver.model().outages[outage].further) {
    if (!movables_.equipment().schemes[scheme.position].has_trigger()) {
      schemes.push_back({scheme});
    }
  }
  if (schemes.empty()) {
    return schemes;
  }
  // An outage that names no equipment is its schemes' actions, as when a list studies a change of load.
  const grid::Outage named = grid::without_trips(solver.model().outages[outage]);
  const bool names_none =
      named.branches.empty() && named.ties.empty() && named.generators.empty() && named.dc_lines.empty();
  return names_none || takes_anything(named) ? schemes : Moves();
}

std::vector<Node> AreaControls::buses_of(std::span<const grid::Move> schemes) const {
  std::vector<Node> buses;
  for (const grid::Move& scheme : schemes) {
    for (const grid::ResolvedAction& action : movables_.actions_of(scheme.device.position)) {
      std::ranges::copy(movables_.buses_of(action), std::back_inserter(buses));
    }
  }
  return buses;
}

bool AreaControls::can_solve(std::span<const grid::Move> moves, OutageKey outage) const {
  if (!fires_scheme(moves)) {
    return true;
  }
  const ModelSolver& solver = *area_.whole().solver;
  const grid::Grid& grid = *area_.whole().grid;
  const auto own = std::ranges::find(solver.keys(), outage) - solver.keys().begin();
  const grid::Outage named =
      own < std::ssize(solver.keys()) ? grid::without_trips(solver.model().outages[own]) : grid::Outage();
  const grid::Alteration altered = movables_.altered_by(moves);
  const auto joins_islands = [&](const auto& moved) {
    const auto& [line, circuit] = moved;
    return line < std::ssize(grid.branches) && circuit.in_service && !grid.branches[line].circuit.in_service &&
           std::ranges::count(named.branches, line) == 0 &&
           area_.island_at(grid.branches[line].from) != area_.island_at(grid.branches[line].to);
  };
  return std::ranges::none_of(altered.circuits, joins_islands) &&
         grid::is_legal(grid, altered, named, solver.physics());
}

Moves AreaControls::moves_in(OutageKey round) const {
  const std::scoped_lock lock(mutex_);
  const auto found = rounds_.find(round);
  return found == rounds_.end() ? Moves() : found->second.progress.moves;
}

void AreaControls::Settling::join(const Settling& other) {
  for (const grid::Move& move : moved == other.moved ? Moves() : other.progress.moves) {
    if (std::ranges::count(other.moved, move.device) == 0 || std::ranges::count(moved, move.device) > 0) {
      continue;
    }
    moved.push_back(move.device);
    std::erase_if(progress.moves, [&](const grid::Move& each) { return each.device == move.device; });
    progress.moves.push_back(move);
    if (const auto net = other.progress.net_steps.find(move.device); net != other.progress.net_steps.end()) {
      progress.net_steps[move.device] = net->second;
    }
  }
  progress.last_round.insert(other.progress.last_round.begin(), other.progress.last_round.end());
  progress.hunting.insert(other.progress.hunting.begin(), other.progress.hunting.end());
}

bool AreaControls::begin(const peer::Round& round) const {
  const std::scoped_lock lock(mutex_);
  if (const OutageKey key{round.key()}; round.earlier_key() == 0) {
    rounds_.try_emplace(key, Settling{key}).first->second.progress.rounds = static_cast<int>(round.number());
    return true;
  }
  const auto earlier = checked_.find({AnswerId{round.earlier_answer()}, OutageKey{round.earlier_key()}});
  if (earlier == checked_.end()) {
    return false;
  }
  Settling& settling = rounds_.try_emplace(OutageKey{round.key()}, earlier->second).first->second;
  settling.join(earlier->second);
  settling.progress.rounds = static_cast<int>(round.number());
  return true;
}

void AreaControls::begin_unmoved(OutageKey round, int outage) const {
  const std::scoped_lock lock(mutex_);
  rounds_[round] = {area_.whole().solver->keys()[outage], {.moves = schemes_of(outage)}};
}

std::vector<Excursion> AreaControls::take_excursions(const Findings& findings, OutageKey outage) const {
  std::vector<Excursion> excursions;
  for (center::OutageFindings* each : findings) {
    for (const center::DeviceReading& reading : each->readings()) {
      const grid::TableRow device = load_device(reading.device());
      const auto listed = device.table == Table::scheme ? armed_for_.find(device.position) : armed_for_.end();
      if (listed == armed_for_.end() || listed->second.contains(outage)) {
        const Devices& devices = *area_.find(each->island())->base->area()->base()->devices;
        excursions.push_back(
            {devices.watch_of(device), {each->island(), reading.quantity()}, reading.value_pu(), reading.sense()});
      }
    }
    each->clear_readings();
  }
  return excursions;
}

/// The owner decides from the areas' outlines what survives, and takes what hangs on no tie for dark.
void AreaControls::add_outlines(const Moves& moves, peer::Stepping& stepping) const {
  for (const SettledArea::OwnIsland& island : area_.islands()) {
    if (!island.base || island.number >= first_untied_island) {
      continue;
    }
    const Settled& base = *island.base->area();
    const Network network = base.network_after({.moves = moves}, nullptr);
    const Pieces pieces(network);
    peer::Outline outline = pieces.outline(base.model_grid(), false);
    double tied_excess_w = 0;
    for (const auto& [name, piece] : pieces.all()) {
      tied_excess_w += name < network.tie_count() ? piece.load_w : -piece.load_w;
    }
    stepping.set_unsolvable(stepping.unsolvable() || tied_excess_w < 0);
    if (outline.SerializeAsString() != base.equivalent().outline().SerializeAsString()) {
      peer::Stepping::Rewired& rewired = *stepping.add_rewired();
      rewired.set_island(island.number);
      *rewired.mutable_outline() = std::move(outline);
    }
  }
}

bool AreaControls::act_where_they_watch(std::span<const Excursion> excursions,
                                        std::span<const grid::TableRow> moved) const {
  return std::ranges::all_of(excursions, [&](const Excursion& each) {
    const grid::TableRow device = each.watch->device;
    // Only the islands that the outage touches are solved.
    const auto is_elsewhere = [&](Node bus) {
      return area_.island_at(bus) != nullptr && area_.island_at(bus)->number != each.quantity.first;
    };
    return device.table != Table::scheme || std::ranges::count(moved, device) == 0 ||
           std::ranges::none_of(buses_of(std::array{grid::Move{device}}), is_elsewhere);
  });
}

std::vector<peer::Stepping> AreaControls::check(center::Detail& detail, AnswerId id, Role role) const {
  std::map<OutageKey, Findings> by_key;
  for (center::OutageFindings& findings : *detail.mutable_findings()) {
    if (!findings.readings().empty() || !findings.moves().empty()) {
      by_key[OutageKey{findings.key()}].push_back(&findings);
    }
  }
  std::vector<peer::Stepping> steppings;
  for (const auto& [key, findings] : by_key) {
    Settling settling{key};
    bool is_round = false;
    {
      const std::scoped_lock lock(mutex_);
      if (const auto known = rounds_.find(key); known != rounds_.end()) {
        settling = known->second;
        is_round = true;
      }
    }
    Progress& progress = settling.progress;
    progress.moves = load_moves(findings.front()->moves());
    const std::vector<Excursion> excursions = take_excursions(findings, settling.outage);
    const std::vector<grid::TableRow>& moved = settling.moved = check_outer_loops(movables_, excursions, progress);
    if (!moved.empty()) {
      peer::Stepping& stepping = steppings.emplace_back();
      stepping.set_key(raw(key));
      stepping.set_unsolvable(!act_where_they_watch(excursions, moved) || !can_solve(progress.moves, settling.outage));
      if (role == Role::answerer && fires_scheme(progress.moves)) {
        add_outlines(progress.moves, stepping);
      }
    }
    // Should this round be the last, whatever still wants to move is hunting.
    std::set<grid::TableRow> hunting(moved.begin(), is_round ? moved.end() : moved.begin());
    for (const auto& [quantity, devices] : progress.hunting) {
      hunting.insert(devices.begin(), devices.end());
    }
    for (const grid::TableRow device : hunting) {
      save_device(device, *findings.front()->add_hunting());
    }
    const std::scoped_lock lock(mutex_);
    checked_[{id, key}] = std::move(settling);
  }
  return steppings;
}

Reply AreaControls::answer(const peer::Question& question, AnswerId id, const Answerer& solve) const {
  for (const peer::Settling::Asked& asked : question.settling().history()) {
    require(asked.question().settling().history().empty(), "a history holds no other");
    if (std::unique_lock lock(mutex_); !answered_.contains(AnswerId{asked.answer()})) {
      lock.unlock();
      std::ignore = answer(asked.question(), AnswerId{asked.answer()}, solve);
    }
  }
  std::vector<std::uint64_t> unknown;
  for (const peer::Round& round : question.settling().rounds()) {
    if (!begin(round) && (unknown.empty() || unknown.back() != round.key())) {
      unknown.push_back(round.key());
    }
  }
  Reply reply;
  if (unknown.empty() || !question.settling().history().empty()) {
    reply = solve(question, id);
    if (reply.detail) {
      const std::vector<peer::Stepping> steppings = check(*reply.detail, id, Role::answerer);
      reply.answer.mutable_stepping()->Assign(steppings.begin(), steppings.end());
    }
    const std::scoped_lock lock(mutex_);
    answered_.insert(id);
  }
  reply.answer.set_id(raw(id));
  reply.answer.mutable_unknown_rounds()->Assign(unknown.begin(), unknown.end());
  return reply;
}

}  // namespace tieline::solver
