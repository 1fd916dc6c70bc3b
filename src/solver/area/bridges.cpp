#include "solver/area/bridges.hpp"

#include <map>
#include <numeric>

#include "solver/area/reference_bays.hpp"

namespace tieline::solver {

namespace {

bool keeps_reference(const BaseSolution& base, const Change& change) {
  const auto& units = base.network.units;
  const auto is_dark = [&](Node bus) { return std::ranges::binary_search(change.dark, bus); };
  if (base.network.reference_bays && !base.network.reference_bays->are_kept_by(base.network, change)) {
    return false;
  }
  if (base.reference) {
    const bool stands_in = !base.network.buses[*base.reference].is_reference;
    const auto is_there = [&](int unit) { return units[unit].bus == *base.reference; };
    if (is_dark(*base.reference) || (stands_in && std::ranges::any_of(change.units, is_there))) {
      return false;
    }
  }
  const auto is_lost_taker = [&](const Unit& unit) {
    return unit.weight > 0 && (is_dark(unit.bus) || std::ranges::binary_search(change.units, &unit - units.data()));
  };
  return base.solver->physics().slack != SlackRule::reference || std::ranges::none_of(units, is_lost_taker);
}

}  // namespace

Holdings::Holdings(const Network& network) : network_(network) {
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    load_w_ += network.energised[bus] != 0 ? counted_load_w(network, network.buses[bus]) : 0;
  }
  for (int index = 0; index < std::ssize(network.units); ++index) {
    if (const Unit& unit = network.units[index]; unit.generates()) {
      load_w_ += counted_load_w(network, unit);
      units_.emplace(unit.bus, index);
      carriers_ += unit.carries_island() ? 1 : 0;
    }
  }
}

Holdings::Split Holdings::after(const Change& change) const {
  Split split{.units_left = carriers_};
  double running_w = load_w_;
  for (const int unit : change.units) {
    running_w -= counted_load_w(network_, network_.units[unit]);
    split.units_left -= network_.units[unit].carries_island() ? 1 : 0;
  }
  double dark_w = 0;
  for (const Node bus : change.dark) {
    dark_w += counted_load_w(network_, network_.buses[bus]);
    for (auto [unit, end] = units_.equal_range(bus); unit != end; ++unit) {
      if (!std::ranges::binary_search(change.units, unit->second)) {
        dark_w += counted_load_w(network_, network_.units[unit->second]);
        split.units_cut_off += network_.units[unit->second].carries_island() ? 1 : 0;
      }
    }
  }
  split.units_left -= split.units_cut_off;
  split.lead_w = split.units_cut_off == 0 ? std::numeric_limits<double>::infinity() : running_w - 2 * dark_w;
  return split;
}

Bridges::Bridges(std::shared_ptr<const Settled> area, const PerCenter<peer::Equivalent>& equivalents)
    : area_(std::move(area)),
      live_tie_count_(static_cast<int>(area_->base()->part.x_nodes.size())),
      holdings_(area_->base()->network) {
  if (live_tie_count_ > 0 || area_->base()->reference) {
    link(equivalents);
    search();
  }
}

void Bridges::link(const PerCenter<peer::Equivalent>& equivalents) {
  const Network& network = area_->base()->network;
  const grid::Grid& grid = area_->model_grid();
  std::vector<std::pair<int, int>> edges;
  edges.reserve(network.lines.size());
  for (const Line& line : network.lines) {
    edges.emplace_back(line.from, line.live ? line.to : line.from);
  }
  std::map<std::uint32_t, int> x_nodes;
  for (const int tie : live_ties(network)) {
    x_nodes[raw(grid.ties[tie].id)] = root_ = network.bus_count() + tie;
  }
  int count = network.node_count();
  int root_size = 0;
  for (const auto& [center, equivalent] : equivalents) {
    if (center == area_->base()->solver->center()) {
      continue;
    }
    std::map<std::uint32_t, int> pieces;
    std::map<int, int> sizes;
    std::vector<TieId> ties;
    for (const peer::Half& half : equivalent.outline().halves()) {
      count += pieces.try_emplace(half.piece(), count).second ? 1 : 0;
      count += x_nodes.try_emplace(half.id(), count).second ? 1 : 0;
      const int piece = pieces[half.piece()];
      far_pieces_[piece] = {center, half.reaches_unit(), half.reaches_dc_line()};
      edges.emplace_back(piece, x_nodes[half.id()]);
      ties.push_back(TieId{half.id()});
      // The piece with the most ties is the least likely to be cut off.
      if (++sizes[piece] > root_size) {
        root_size = sizes[root_ = piece];
      }
    }
    if (!ties.empty()) {
      others_.push_back({std::move(ties), equivalent.holds_voltage()});
    }
  }
  tie_at_.resize(count - network.bus_count());
  for (const auto& [id, vertex] : x_nodes) {
    tie_at_[vertex - network.bus_count()] = TieId{id};
  }

  if (live_tie_count_ == 0) {
    root_ = area_->base()->reference.value();
  }

  arc_starts_.assign(count + 1, 0);
  for (const auto& [from, to] : edges) {
    ++arc_starts_[from];
    ++arc_starts_[to];
  }
  std::partial_sum(arc_starts_.begin(), arc_starts_.end(), arc_starts_.begin());
  arcs_.resize(2 * edges.size());
  for (int edge = 0; edge < std::ssize(edges); ++edge) {
    const auto [from, to] = edges[edge];
    arcs_[--arc_starts_[from]] = {to, edge};
    arcs_[--arc_starts_[to]] = {from, edge};
  }
}

void Bridges::search() {
  struct Visit {
    int vertex;
    int edge;
    int next_arc;
    int highest;  ///< The earliest place in the order that the vertex and those below it reach.
  };
  runs_.resize(area_->base()->network.lines.size());
  places_.assign(arc_starts_.size(), -1);
  std::vector<Visit> stack;
  const auto enter = [&](int vertex, int edge) {
    places_[vertex] = static_cast<int>(order_.size());
    order_.push_back(vertex);
    stack.push_back({vertex, edge, arc_starts_[vertex], places_[vertex]});
  };
  enter(root_, -1);
  while (stack.size() > 1 || stack.back().next_arc < arc_starts_[root_ + 1]) {
    Visit& top = stack.back();
    if (top.next_arc == arc_starts_[top.vertex + 1]) {
      const Visit done = top;
      stack.pop_back();
      stack.back().highest = std::min(stack.back().highest, done.highest);
      if (done.edge < std::ssize(runs_)) {
        runs_[done.edge] = {places_[done.vertex], static_cast<int>(order_.size()),
                            done.highest == places_[done.vertex]};
      }
    } else if (const Arc arc = arcs_[top.next_arc++]; places_[arc.to] < 0) {
      enter(arc.to, arc.edge);
    } else if (arc.edge != top.edge) {
      top.highest = std::min(top.highest, places_[arc.to]);
    }
  }
}

// The lost lines of the tree break it into fragments, each named by the place of its top. From each top a search goes
// out until it meets a fragment that is known to be fed, which a mesh allows within a few buses.
std::vector<int> Bridges::cut_off(std::span<const int> lines) const {
  std::vector<Run> runs;
  for (const int line : lines) {
    if (const Run& run = runs_[line]; run.first < run.end && (run.is_bridge || lines.size() > 1)) {
      runs.push_back(run);
    }
  }
  std::ranges::sort(runs, {}, &Run::first);
  const auto fragment_of = [&](int vertex) {
    const auto holds = [place = places_[vertex]](const Run& run) { return run.first <= place && place < run.end; };
    const auto innermost = std::find_if(runs.rbegin(), runs.rend(), holds);
    return innermost == runs.rend() ? 0 : innermost->first;
  };
  std::vector<int> fed_fragments{0};
  std::vector<int> lost;
  std::vector<bool> is_seen(runs.empty() ? 0 : places_.size());
  for (const Run& run : runs) {
    if (is_seen[order_[run.first]]) {
      continue;
    }
    const std::size_t lost_before = lost.size();
    is_seen[lost.emplace_back(order_[run.first])] = true;
    bool is_fed = false;
    for (std::size_t next = lost_before; next < lost.size() && !is_fed; ++next) {
      for (int place = arc_starts_[lost[next]]; place < arc_starts_[lost[next] + 1]; ++place) {
        if (const Arc arc = arcs_[place]; !is_seen[arc.to] && !std::ranges::binary_search(lines, arc.edge)) {
          is_seen[lost.emplace_back(arc.to)] = true;
          is_fed = is_fed || std::ranges::binary_search(fed_fragments, fragment_of(arc.to));
        }
      }
    }
    if (is_fed) {
      fed_fragments.push_back(run.first);
      for (; lost.size() > lost_before; lost.pop_back()) {
        is_seen[lost.back()] = false;
      }
    }
  }
  return lost;
}

bool Bridges::keeps_main_part(const Change& change, Holdings::Split own, std::span<const FarPiece> cut_off) const {
  const auto far_units = std::ranges::count_if(cut_off, &FarPiece::has_unit);
  const bool keeps_unit = own.units_left > 0 || std::ranges::count_if(far_pieces_, [](const auto& each) {
                                                  return each.second.has_unit;
                                                }) > far_units;
  // An area can vouch only for a part that is all its own.
  const bool is_shared =
      !cut_off.empty() && (!change.dark.empty() || std::ranges::any_of(cut_off, [&](const FarPiece& piece) {
        return piece.center != cut_off.front().center;
      }));
  return keeps_unit && own.is_minor() && (!is_shared || own.units_cut_off + far_units == 0);
}

std::optional<OwnersChange> Bridges::local_change(Change elements) const {
  const Network& network = area_->base()->network;
  // The lanes take away what an element carries in the base case.
  if (!std::ranges::all_of(elements.lines, [&](int line) { return network.lines[line].live; }) ||
      !std::ranges::all_of(elements.units, [&](int unit) { return network.units[unit].running; })) {
    return std::nullopt;
  }
  OwnersChange found{std::move(elements)};
  Change& change = found.change;
  std::vector<FarPiece> far;
  for (const int vertex : change.lines.empty() ? std::vector<int>() : cut_off(change.lines)) {
    if (vertex < network.bus_count()) {
      change.dark.push_back(vertex);
    } else if (const std::optional<TieId> tie = tie_at_[vertex - network.bus_count()]) {
      found.dark_ties.push_back(*tie);
    } else {
      found.darkens_others = true;
      far.push_back(far_pieces_.at(vertex));
    }
  }
  std::ranges::sort(change.dark);
  std::ranges::sort(found.dark_ties);
  std::vector<TieId> dead_ties = found.dark_ties;
  for (const int line : change.lines) {
    if (line >= network.branch_count) {
      dead_ties.push_back(area_->model_grid().ties[line - network.branch_count].id);
    }
  }
  const bool loses_all_ties =
      live_tie_count_ > 0 && std::ssize(dead_ties) - std::ssize(found.dark_ties) == live_tie_count_;
  std::ranges::sort(dead_ties);
  const auto is_cut_off = [&](const OtherArea& other) { return std::ranges::includes(dead_ties, other.ties); };
  const Holdings::Split own = holdings_.after(change);
  found.lead_w = own.lead_w;
  found.needs_survey = loses_all_ties || std::ranges::any_of(others_, is_cut_off) || !keeps_main_part(change, own, far);
  // An area that goes dark does not look for a plant that still holds a voltage, so one that stays must.
  const auto keeps_control = [&](const OtherArea& other) { return other.holds_voltage && !is_cut_off(other); };
  found.holding_areas = static_cast<int>(std::ranges::count_if(others_, keeps_control));
  const bool fits = (!found.needs_survey || found.holding_areas > 0) &&
                    std::ranges::none_of(far, &FarPiece::has_dc_line) && keeps_reference(*area_->base(), change);
  return fits ? std::optional(std::move(found)) : std::nullopt;
}

TiedPieces::TiedPieces(const BaseSolution& base) : base_(base), pieces_(base.network), holdings_(base.network) {}

std::optional<Change> TiedPieces::without(std::span<const std::uint32_t> tie_ids) const {
  if (tie_ids.empty()) {
    return Change{};
  }
  peer::Scope scope;
  scope.mutable_dead_ties()->Assign(tie_ids.begin(), tie_ids.end());
  Change change = pieces_.beyond(scope, base_.solver->model().grid);
  const bool is_cut_off = change.lines.size() == base_.part.x_nodes.size();
  const bool fits = (is_cut_off || holdings_.after(change).is_minor()) && keeps_reference(base_, change);
  return fits ? std::optional(std::move(change)) : std::nullopt;
}

}  // namespace tieline::solver
