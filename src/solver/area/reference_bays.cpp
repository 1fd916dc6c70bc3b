#include "solver/area/reference_bays.hpp"

#include <set>

#include "solver/area/disjoint_sets.hpp"

namespace tieline::solver {
namespace {

std::optional<std::int32_t> rank_at(const std::map<Node, std::int32_t>& ranks, Node bus) {
  const auto found = ranks.find(bus);
  return found == ranks.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

std::shared_ptr<const ReferenceBays> ReferenceBays::of(const grid::Grid& grid, double base_mva, Physics physics) {
  const auto is_switch = [](const grid::Branch& branch) { return branch.circuit.is_switch; };
  if (std::ranges::none_of(grid.branches, is_switch)) {
    return nullptr;
  }
  DisjointSets stations(static_cast<int>(grid.buses.size()));
  for (const grid::Branch& branch : grid.branches) {
    if (is_switch(branch)) {
      stations.join(branch.from, branch.to);
    }
  }
  const auto bays = std::make_shared<ReferenceBays>();
  bays->shares_slack_ = physics.slack == SlackRule::shared;
  std::set<int> with_reference;
  for (Node bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (grid.buses[bus].type == grid::BusType::reference) {
      bays->references_.emplace(grid.buses[bus].reference_rank, bus);
      with_reference.insert(stations.find(bus));
    }
  }
  for (int line = 0; line < std::ssize(grid.branches); ++line) {
    if (const grid::Branch& each = grid.branches[line];
        is_switch(each) && with_reference.contains(stations.find(each.from))) {
      bays->switches_.insert({{each.from, {line, each.to}}, {each.to, {line, each.from}}});
    }
  }
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    if (const grid::Generator& unit = grid.generators[index]; bays->switches_.contains(unit.bus)) {
      bays->members_.push_back({index, unit_of(unit, grid::BusType::reference, base_mva, physics),
                                unit_of(unit, grid::BusType::pv, base_mva, physics)});
    }
  }
  return bays->members_.empty() ? nullptr : bays;
}

std::map<Node, std::int32_t> ReferenceBays::ranks(const auto& is_closed) const {
  std::map<Node, std::int32_t> found;
  for (const auto& [rank, reference] : references_) {
    for (std::vector<Node> waiting{reference}; !waiting.empty();) {
      const Node bus = waiting.back();
      waiting.pop_back();
      const bool is_new = found.try_emplace(bus, rank).second;
      for (auto [each, end] = switches_.equal_range(bus); is_new && each != end; ++each) {
        if (const auto [line, far] = each->second; is_closed(line)) {
          waiting.push_back(far);
        }
      }
    }
  }
  return found;
}

void ReferenceBays::follow_switches(Network& network) const {
  const auto found = ranks([&](int line) { return network.lines[line].live; });
  for (const Member& member : members_) {
    Unit& unit = network.units[member.unit];
    unit.reference_rank = rank_at(found, unit.bus);
    // Under the other rule, a scope says which unit takes the slack.
    if (const Unit& like = unit.reference_rank ? member.joined : member.apart; shares_slack_) {
      unit.weight = like.weight;
      unit.room_down = like.room_down;
      unit.room_up = like.room_up;
    }
  }
}

bool ReferenceBays::are_kept_by(const Network& network, const Change& change) const {
  if (std::ranges::none_of(change.lines, [&](int line) { return network.lines[line].is_switch; })) {
    return true;
  }
  const auto found =
      ranks([&](int line) { return network.lines[line].live && std::ranges::count(change.lines, line) == 0; });
  return std::ranges::all_of(members_, [&](const Member& member) {
    const Unit& unit = network.units[member.unit];
    return !unit.running || std::ranges::count(change.units, member.unit) > 0 ||
           std::ranges::count(change.dark, unit.bus) > 0 || rank_at(found, unit.bus) == unit.reference_rank;
  });
}

}  // namespace tieline::solver
