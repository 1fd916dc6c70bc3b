#include "solver/area/pieces.hpp"

#include <cmath>
#include <limits>
#include <set>

#include "solver/area/disjoint_sets.hpp"

namespace tieline::solver {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();

std::optional<int> largest_unit(const Network& network) {
  std::optional<int> largest;
  for (int index = 0; index < std::ssize(network.units); ++index) {
    if (network.units[index].running && (!largest || network.units[index].p_max > network.units[*largest].p_max)) {
      largest = index;
    }
  }
  return largest;
}

std::optional<int> slack_unit(const Network& network) {
  const auto found = std::ranges::find_if(
      network.units, [&](const Unit& unit) { return unit.running && network.buses[unit.bus].is_reference; });
  return found == network.units.end() ? largest_unit(network) : static_cast<int>(found - network.units.begin());
}

/// By each piece's lowest bus.
std::map<Node, peer::PieceSurvey> weigh(const Network& network, DisjointSets& sets) {
  std::map<Node, peer::PieceSurvey> pieces;
  auto last = pieces.end();
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0) {
      if (const Node root = sets.find(bus); last == pieces.end() || last->first != root) {
        last = pieces.try_emplace(root).first;
      }
      peer::PieceSurvey& piece = last->second;
      piece.set_load_mw(piece.load_mw() + network.buses[bus].load_mw);
      piece.set_has_reference(piece.has_reference() || network.buses[bus].is_reference);
    }
  }
  for (const Unit& unit : network.units) {
    if (unit.running) {
      peer::PieceSurvey alone;
      alone.set_largest_pmax_mw(unit.p_max * network.base_mva);
      alone.set_has_reference_unit(network.buses[unit.bus].is_reference);
      absorb(pieces[sets.find(unit.bus)], alone);
    }
  }
  return pieces;
}

}  // namespace

std::tuple<double, bool, double> rank_of(const peer::PieceSurvey& island) {
  // Rounded to a watt, so that the order of a sum does not decide between equal loads.
  return {std::round(island.load_mw() * 1e6), island.has_reference(),
          island.has_largest_pmax_mw() ? island.largest_pmax_mw() : -unlimited};
}

void absorb(peer::PieceSurvey& island, const peer::PieceSurvey& more) {
  island.set_load_mw(island.load_mw() + more.load_mw());
  island.set_has_reference(island.has_reference() || more.has_reference());
  island.set_has_reference_unit(island.has_reference_unit() || more.has_reference_unit());
  if (more.has_largest_pmax_mw() &&
      (!island.has_largest_pmax_mw() || more.largest_pmax_mw() > island.largest_pmax_mw())) {
    island.set_largest_pmax_mw(more.largest_pmax_mw());
  }
}

Pieces::Pieces(const Network& network) : network_(network), piece_of_(network.bus_count(), -1) {
  DisjointSets sets(network.bus_count());
  for (const Line& line : std::span(network.lines).first(network.branch_count)) {
    if (line.live) {
      sets.join(line.from, line.to);
    }
  }
  auto by_root = weigh(network, sets);
  const auto name = [&](Node root, int piece) {
    piece_of_[root] = piece;
    (pieces_[piece] = by_root.at(root)).set_piece(piece);
    by_root.erase(root);
  };
  for (const int tie : live_ties(network)) {
    if (const Node root = sets.find(network.lines[network.branch_count + tie].from); by_root.contains(root)) {
      name(root, tie);
    }
  }
  if (!by_root.empty()) {
    const auto greatest = std::ranges::max_element(by_root, {}, [](const auto& each) { return rank_of(each.second); });
    name(greatest->first, network.tie_count());
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    piece_of_[bus] = piece_of_[sets.find(bus)];
  }
}

peer::Outline Pieces::outline(const grid::Grid& grid, bool every_half) const {
  peer::Outline outline;
  for (int tie = 0; tie < network_.tie_count(); ++tie) {
    const Line& line = network_.lines[network_.branch_count + tie];
    if (!line.live && !every_half) {
      continue;
    }
    peer::Half& half = *outline.add_halves();
    half.set_id(raw(grid.ties[tie].id));
    if (line.live) {
      const peer::PieceSurvey& piece = pieces_.at(piece_of_[line.from]);
      half.set_breaker(peer::Half::CLOSED);
      half.set_piece(piece.piece());
      half.set_reaches_reference(piece.has_reference());
      half.set_reaches_reference_unit(piece.has_reference_unit());
    }
  }
  // An island with all the ties outweighs a piece with none if its load here alone does, and no area's is negative.
  double tied_mw = 0;
  for (const auto& [name, piece] : pieces_) {
    tied_mw += name < network_.tie_count() ? piece.load_mw() : 0;
  }
  const auto untied = pieces_.find(network_.tie_count());
  outline.set_has_untied_piece(untied != pieces_.end());
  outline.set_wants_survey(tied_mw < 0 || (untied != pieces_.end() && untied->second.load_mw() + 1e-5 >= tied_mw));
  return outline;
}

void Pieces::survey(peer::NewtonAnswer& answer) const {
  for (const auto& [name, piece] : pieces_) {
    *answer.add_pieces() = piece;
  }
}

Change Pieces::beyond(const peer::Scope& scope, const grid::Grid& grid) const {
  Change change;
  const std::set<std::uint32_t> dead(scope.dead_ties().begin(), scope.dead_ties().end());
  std::vector<std::uint8_t> live(network_.tie_count() + 1);
  if (scope.has_whole_island()) {
    live.at(scope.whole_island()) = 1;
  }
  for (const int tie : live_ties(network_)) {
    if (dead.contains(raw(grid.ties[tie].id))) {
      change.lines.push_back(network_.branch_count + tie);
    } else {
      live[piece_of_[grid.ties[tie].bus]] = 1;
    }
  }
  for (Node bus = 0; bus < network_.bus_count(); ++bus) {
    if (network_.energised[bus] != 0 && (piece_of_[bus] < 0 || live[piece_of_[bus]] == 0)) {
      change.dark.push_back(bus);
    }
  }
  return change;
}

std::optional<Node> reference_bus(const Network& network) {
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.buses[bus].is_reference && network.energised[bus] != 0) {
      return bus;
    }
  }
  const auto largest = largest_unit(network);
  return largest ? std::optional(network.units[*largest].bus) : std::nullopt;
}

void confine(Network& network, const peer::Scope& scope, const grid::Grid& grid, Physics physics) {
  if (const Change change = Pieces(network).beyond(scope, grid); !change.lines.empty() || !change.dark.empty()) {
    apply(network, change);
  }
  if (physics.slack == SlackRule::reference) {
    const int taker = scope.takes_slack() ? slack_unit(network).value_or(-1) : -1;
    for (int index = 0; index < std::ssize(network.units); ++index) {
      Unit& unit = network.units[index];
      unit.weight = index == taker ? 1 : 0;
      unit.room_down = unit.room_up = index == taker ? unlimited : 0;
    }
  }
}

}  // namespace tieline::solver
