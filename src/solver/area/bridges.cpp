#include "solver/area/bridges.hpp"

#include <map>
#include <numeric>

namespace tieline::solver {

Bridges::Bridges(std::shared_ptr<const Settled> area, const PerCenter<peer::Equivalent>& equivalents)
    : area_(std::move(area)), live_tie_count_(static_cast<int>(area_->base()->part.x_nodes.size())) {
  const Network& network = area_->base()->network;
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    load_mw_ += network.energised[bus] != 0 ? network.buses[bus].load_mw : 0;
  }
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
  for (const auto& [center, equivalent] : equivalents) {
    if (center == area_->base()->solver->center()) {
      continue;
    }
    others_add_load_ = others_add_load_ && !equivalent.outline().wants_survey();
    std::map<std::uint32_t, int> pieces;
    for (const peer::Half& half : equivalent.outline().halves()) {
      count += pieces.try_emplace(half.piece(), count).second ? 1 : 0;
      count += x_nodes.try_emplace(half.id(), count).second ? 1 : 0;
      edges.emplace_back(root_ = pieces[half.piece()], x_nodes[half.id()]);
    }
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
  std::vector<int> places(arc_starts_.size(), -1);
  std::vector<Visit> stack;
  const auto enter = [&](int vertex, int edge) {
    places[vertex] = static_cast<int>(order_.size());
    order_.push_back(vertex);
    stack.push_back({vertex, edge, arc_starts_[vertex], places[vertex]});
  };
  enter(root_, -1);
  while (stack.size() > 1 || stack.back().next_arc < arc_starts_[root_ + 1]) {
    Visit& top = stack.back();
    if (top.next_arc == arc_starts_[top.vertex + 1]) {
      const Visit done = top;
      stack.pop_back();
      stack.back().highest = std::min(stack.back().highest, done.highest);
      if (done.highest == places[done.vertex] && done.edge < std::ssize(runs_)) {
        runs_[done.edge] = {places[done.vertex], static_cast<int>(order_.size())};
      }
    } else if (const Arc arc = arcs_[top.next_arc++]; places[arc.to] < 0) {
      enter(arc.to, arc.edge);
    } else if (arc.edge != top.edge) {
      top.highest = std::min(top.highest, places[arc.to]);
    }
  }
}

std::vector<int> Bridges::cut_off(std::span<const int> lines) const {
  if (lines.size() == 1) {
    return {order_.begin() + runs_[lines[0]].first, order_.begin() + runs_[lines[0]].second};
  }
  std::vector<std::uint8_t> reached(arc_starts_.size());
  std::vector<int> queue{root_};
  reached[root_] = 1;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (int place = arc_starts_[queue[next]]; place < arc_starts_[queue[next] + 1]; ++place) {
      if (const Arc arc = arcs_[place]; reached[arc.to] == 0 && !std::ranges::binary_search(lines, arc.edge)) {
        reached[arc.to] = 1;
        queue.push_back(arc.to);
      }
    }
  }
  std::vector<int> lost = order_;
  std::erase_if(lost, [&](int vertex) { return reached[vertex] != 0; });
  return lost;
}

bool Bridges::keeps_main_island(std::span<const Node> dark) const {
  const Network& network = area_->base()->network;
  double lost = 0;
  double heaviest = 0;  // No island among the dark buses has more load than this.
  for (const Node bus : dark) {
    lost += network.buses[bus].load_mw;
    heaviest += std::max(network.buses[bus].load_mw, 0.0);
  }
  return dark.empty() || (others_add_load_ && heaviest + 1e-5 < load_mw_ - lost);
}

bool Bridges::keeps_reference(const Change& change) const {
  const BaseSolution& base = *area_->base();
  const auto& units = base.network.units;
  const auto is_dark = [&](Node bus) { return std::ranges::binary_search(change.dark, bus); };
  if (base.reference) {
    const bool stands_in = !base.network.buses[*base.reference].is_reference;
    const auto is_there = [&](int unit) { return units[unit].bus == *base.reference; };
    if (is_dark(*base.reference) || (stands_in && std::ranges::any_of(change.units, is_there))) {
      return false;
    }
  }
  if (!area_->equivalent().scope().takes_slack()) {
    return true;
  }
  const auto taker = std::ranges::find_if(units, [](const Unit& unit) { return unit.weight > 0; });
  return !is_dark(taker->bus) && !std::ranges::binary_search(change.units, taker - units.begin());
}

std::optional<Change> Bridges::local_change(int outage) const {
  const Network& network = area_->base()->network;
  Change change = area_->elements_of(outage);
  const auto is_tie = [&](int line) { return line >= network.branch_count; };
  if (live_tie_count_ > 0 && std::ranges::count_if(change.lines, is_tie) == live_tie_count_) {
    return std::nullopt;
  }
  for (const int vertex : change.lines.empty() ? std::vector<int>() : cut_off(change.lines)) {
    if (vertex < network.bus_count()) {
      change.dark.push_back(vertex);
    } else if (vertex >= network.node_count() ||
               !std::ranges::binary_search(change.lines, vertex - network.bus_count() + network.branch_count)) {
      return std::nullopt;
    }
  }
  std::ranges::sort(change.dark);
  return keeps_main_island(change.dark) && keeps_reference(change) ? std::optional(std::move(change)) : std::nullopt;
}

}  // namespace tieline::solver
