#include "solver/area/pieces.hpp"

#include <array>
#include <cmath>
#include <limits>
#include <set>

#include "base/rules.hpp"
#include "grid/model/pockets.hpp"
#include "solver/area/disjoint_sets.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using Survey = peer::SurveyQuestion;

constexpr double unlimited = std::numeric_limits<double>::infinity();

/// Equal ranks go by the order of the true buses, which keeping a switch as a branch does not change.
Node first_reference(const Network& network, std::span<const Node> references) {
  DisjointSets buses(network.bus_count());
  for (const Line& line : network.lines) {
    if (line.is_switch && line.live && rule::sees_through_kept_switches(network.rules)) {
      buses.join(line.from, line.to);
    }
  }
  return std::ranges::min(references, {},
                          [&](Node bus) { return std::pair(network.buses[bus].reference_rank, buses.find(bus)); });
}

void lower(std::optional<std::int32_t>& rank, std::optional<std::int32_t> other) {
  rank = other && (!rank || *other < *rank) ? other : rank;
}

void offer_unit(const Network& network, std::optional<int>& largest, int unit) {
  if (!largest || std::pair(network.units[unit].p_max, -unit) > std::pair(network.units[*largest].p_max, -*largest)) {
    largest = unit;
  }
}

std::optional<int> slack_unit(const Network& network) {
  const auto rank = [&](int unit) { return network.units[unit].reference_rank; };
  std::optional<int> first;
  for (int index = 0; index < std::ssize(network.units); ++index) {
    const Unit& unit = network.units[index];
    if (unit.carries_island() && unit.reference_rank && (!first || rank(index) < rank(*first))) {
      first = index;
    }
  }
  return first ? first : largest_unit(network);
}

/// By each piece's lowest bus.
std::map<Node, Piece> weigh(const Network& network, DisjointSets& sets) {
  std::map<Node, Piece> pieces;
  auto last = pieces.end();
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0) {
      if (const Node root = sets.find(bus); last == pieces.end() || last->first != root) {
        last = pieces.try_emplace(root, root).first;
      }
      Piece& piece = last->second;
      ++piece.bus_count;
      piece.fed_unit_pu = network.buses[bus].hidden ? piece.fed_unit_pu : 0;
      piece.load_w += counted_load_w(network, network.buses[bus]);
      if (network.buses[bus].is_reference) {
        lower(piece.reference_rank, network.buses[bus].reference_rank);
      }
    }
  }
  for (int index = 0; index < std::ssize(network.units); ++index) {
    if (const Unit& unit = network.units[index]; unit.generates()) {
      Piece& piece = pieces.at(sets.find(unit.bus));
      piece.load_w += counted_load_w(network, unit);
      piece.fed_unit_pu =
          unit.is_outsider ? piece.fed_unit_pu : std::max(piece.fed_unit_pu, std::abs(unit.scheduled.real()));
      if (unit.carries_island()) {
        offer_unit(network, piece.largest_unit, index);
        lower(piece.reference_unit_rank, unit.reference_rank);
      }
    }
  }
  return pieces;
}

double measure_of(const Network& network, const Piece& piece, Survey::Quantity quantity) {
  if (quantity == Survey::LOAD) {
    return piece.load_w;
  }
  if (quantity == Survey::REFERENCE_RANK) {
    return piece.reference_rank ? -*piece.reference_rank : -unlimited;
  }
  if (!piece.largest_unit) {
    return -unlimited;
  }
  const Unit& largest = network.units[*piece.largest_unit];
  return (largest.is_outsider ? piece.fed_unit_pu : largest.p_max) * network.base_mva;
}

/// Greater for the piece that wins by `first`, among equals by the quantities after it, and last by its largest unit's
/// row.
std::array<double, 4> claim_of(const Network& network, const Piece& piece, Survey::Quantity first) {
  const auto measure = [&](Survey::Quantity quantity) {
    return quantity >= first ? measure_of(network, piece, quantity) : 0;
  };
  const bool has_row = piece.largest_unit && rule::breaks_ties_by_row(network.rules);
  return {std::round(measure(Survey::LOAD)), measure(Survey::REFERENCE_RANK), measure(Survey::LARGEST_PMAX),
          has_row ? -network.units[*piece.largest_unit].element : 0.0};
}

/// The generators that stand for a converter whose line runs, since it is not among the `dead` terminals.
std::vector<int> spare_stand_ins(const Network& network, const grid::Grid& grid, std::span<const int> dead) {
  const int first_terminal = static_cast<int>(grid.generators.size());
  std::vector<int> units;
  for (int end = first_terminal; end < std::ssize(network.units); ++end) {
    const Unit& terminal = network.units[end];
    if (!terminal.running || terminal.link.peer == 0 || std::ranges::count(dead, end) > 0) {
      continue;
    }
    for (int unit = 0; unit < first_terminal; ++unit) {
      if (grid.generators[unit].control.dc_line == terminal.element && network.units[unit].bus == terminal.bus &&
          network.units[unit].running) {
        units.push_back(unit);
      }
    }
  }
  return units;
}

}  // namespace

double counted_load_w(const Network& network, const Bus& bus) {
  return rule::counts_load_by_size(network.rules) ? std::round((std::abs(bus.load_mw) + 2 * bus.netted_mw) * 1e6)
                                                  : bus.load_mw * 1e6;
}

double counted_load_w(const Network& network, const Unit& unit) {
  const bool draws =
      unit.generates() && !unit.is_outsider && unit.scheduled.real() < 0 && rule::counts_load_by_size(network.rules);
  return draws ? std::round(-unit.scheduled.real() * network.base_mva * 1e6) : 0;
}

Pieces::Pieces(const Network& network) : network_(network), piece_of_(network.bus_count(), -1) {
  DisjointSets sets(network.bus_count());
  for (const Line& line : std::span(network.lines).first(network.branch_count)) {
    if (line.live) {
      sets.join(line.from, line.to);
    }
  }
  auto by_root = weigh(network, sets);
  for (const int tie : live_ties(network)) {
    if (const auto found = by_root.extract(sets.find(network.lines[network.branch_count + tie].from))) {
      pieces_[tie] = found.mapped();
    }
  }
  std::vector<Piece> untied;
  for (const auto& [root, piece] : by_root) {
    if (piece.largest_unit) {
      untied.push_back(piece);
    }
  }
  name_untied(std::move(untied));
  for (const auto& [name, piece] : pieces_) {
    piece_of_[piece.first_bus] = name;
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    piece_of_[bus] = piece_of_[sets.find(bus)];
  }
}

void Pieces::name_untied(std::vector<Piece> untied) {
  std::ranges::stable_sort(untied, std::greater{},
                           [this](const Piece& piece) { return claim_of(network_, piece, Survey::LOAD); });
  int name = network_.tie_count();
  for (const Piece& piece : untied) {
    pieces_.emplace_hint(pieces_.end(), name++, piece);
  }
}

peer::Outline Pieces::outline(const grid::Grid& grid, bool every_half) const {
  peer::Outline outline;
  std::set<std::pair<int, DcLink>> dc_ends;
  for (const Unit& unit : std::span(network_.units).subspan(grid.generators.size())) {
    if (unit.running && unit.link.line != 0 && unit.link != untold_link) {
      dc_ends.emplace(std::min(piece_of_[unit.bus], network_.tie_count()), unit.link);
    }
  }
  for (const auto& [piece, link] : dc_ends) {
    peer::DcEnd& end = *outline.add_dc_ends();
    end.set_line(link.line);
    end.set_peer(link.peer);
    if (piece >= 0 && piece < network_.tie_count()) {
      end.set_piece(piece);
    }
  }
  for (int tie = 0; tie < network_.tie_count(); ++tie) {
    const Line& line = network_.lines[network_.branch_count + tie];
    if (!line.live && !every_half) {
      continue;
    }
    peer::Half& half = *outline.add_halves();
    half.set_id(raw(grid.ties[tie].id));
    if (line.live) {
      const Piece& piece = pieces_.at(piece_of_[line.from]);
      half.set_breaker(peer::Half::CLOSED);
      half.set_piece(piece_of_[line.from]);
      half.set_reaches_unit(piece.largest_unit.has_value());
      half.set_reaches_reference(piece.reference_rank.has_value());
      half.set_reference_rank(piece.reference_rank.value_or(0));
      half.set_reaches_reference_unit(piece.reference_unit_rank.has_value());
      half.set_reference_unit_rank(piece.reference_unit_rank.value_or(0));
      half.set_reaches_dc_line(
          std::ranges::any_of(dc_ends, [&](const auto& end) { return end.first == piece_of_[line.from]; }));
    }
  }
  outline.set_has_untied_piece(pieces_.contains(network_.tie_count()));
  return outline;
}

Piece Pieces::joined(std::span<const std::uint32_t> names) const {
  Piece together;
  for (const std::uint32_t name : names) {
    const Piece& piece = pieces_.at(static_cast<int>(name));
    together.load_w += piece.load_w;
    together.fed_unit_pu = std::max(together.fed_unit_pu, piece.fed_unit_pu);
    lower(together.reference_rank, piece.reference_rank);
    if (piece.largest_unit) {
      offer_unit(network_, together.largest_unit, *piece.largest_unit);
    }
  }
  return together;
}

double Pieces::measure(Survey::Quantity quantity, std::span<const std::uint32_t> names) const {
  return measure_of(network_, joined(names), quantity);
}

std::size_t Pieces::greatest(const Survey& question) const {
  const auto claim = [&](const Survey::Group& group) {
    return claim_of(network_, joined({group.pieces().data(), group.pieces().data() + group.pieces_size()}),
                    question.quantity());
  };
  return std::ranges::max_element(question.groups(), {}, claim) - question.groups().begin();
}

Change Pieces::beyond(const peer::Scope& scope, const grid::Grid& grid) const {
  Change change{.units = converters_of(network_, scope.dead_dc_lines())};
  std::ranges::copy(spare_stand_ins(network_, grid, change.units), std::back_inserter(change.units));
  sort_unique(change.units);
  const std::set<std::uint32_t> dead(scope.dead_ties().begin(), scope.dead_ties().end());
  std::vector<std::uint8_t> live(network_.tie_count() + pieces_.size());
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

std::optional<int> largest_unit(const Network& network) {
  std::optional<int> largest;
  for (int index = 0; index < std::ssize(network.units); ++index) {
    if (network.units[index].carries_island()) {
      offer_unit(network, largest, index);
    }
  }
  return largest;
}

std::optional<Node> reference_bus(const Network& network) {
  std::vector<Node> references;
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.buses[bus].is_reference && network.energised[bus] != 0) {
      references.push_back(bus);
    }
  }
  if (!references.empty()) {
    return references.size() == 1 ? references.front() : first_reference(network, references);
  }
  const auto largest = largest_unit(network);
  return largest ? std::optional(network.units[*largest].bus) : std::nullopt;
}

std::vector<int> converters_of(const Network& network, const google::protobuf::RepeatedPtrField<peer::DcEnd>& lines) {
  std::set<DcLink> links;
  for (const peer::DcEnd& line : lines) {
    links.insert({line.peer(), line.line()});
  }
  std::vector<int> units;
  for (int index = 0; !links.empty() && index < std::ssize(network.units); ++index) {
    if (network.units[index].running && links.contains(network.units[index].link)) {
      units.push_back(index);
    }
  }
  return units;
}

void confine(Network& network, const peer::Scope& scope, const grid::Grid& grid, Physics physics) {
  if (const Change change = Pieces(network).beyond(scope, grid);
      !change.lines.empty() || !change.units.empty() || !change.dark.empty()) {
    apply(network, change);
  }
  for (const peer::Scope::OpenEnd& end : scope.open_ends()) {
    const auto tie = std::ranges::lower_bound(grid.ties, TieId{end.tie()}, {}, &grid::HalfTie::id);
    network.lines.at(network.branch_count + (tie - grid.ties.begin())).y_tt +=
        Complex(end.g_pu(), end.b_pu()) * usual_base_mva / network.base_mva;
  }
  if (physics.slack == SlackRule::reference) {
    const int taker = scope.takes_slack() ? slack_unit(network).value_or(-1) : -1;
    const bool is_pocket = taker >= 0 && network.units[taker].reference_rank == grid::outsider_rank;
    for (int index = 0; index < std::ssize(network.units); ++index) {
      Unit& unit = network.units[index];
      const bool takes = is_pocket ? unit.running && unit.reference_rank == grid::outsider_rank : index == taker;
      unit.weight = takes ? 1 : 0;
      unit.room_down = unit.room_up = takes ? unlimited : 0;
    }
  }
}

}  // namespace tieline::solver
