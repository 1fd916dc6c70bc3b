#include <fmt/core.h>
#include <metis.h>

#include <algorithm>
#include <array>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <map>
#include <set>
#include <stdexcept>

#include "base/check.hpp"
#include "grid/model/actions.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/topology.hpp"
#include "grid/split/split.hpp"

namespace tieline::grid {
namespace {

using Sets = boost::disjoint_sets_with_storage<>;

/// Per unit on 100 MVA.
constexpr double near_zero_pu = 5e-4;
constexpr double short_pu = 5e-3;

/// The branches that make poor ties, worst first. An area is solved with its X-nodes held at fixed voltages, so a half
/// tie of almost no reactance, alone or with a series capacitor beside it, sets two voltage sources against each other.
std::vector<const Branch*> awkward_branches(const Grid& whole) {
  std::vector<bool> holds_voltage(whole.buses.size());
  for (const Generator& unit : whole.generators) {
    const BusType type = whole.buses[unit.bus].type;
    if (unit.in_service && (type == BusType::pv || type == BusType::reference)) {
      holds_voltage[unit.bus] = true;
    }
  }
  std::vector<bool> has_capacitor(whole.buses.size());
  for (const Branch& branch : whole.branches) {
    if (branch.circuit.x_pu < 0) {
      has_capacitor[branch.from] = has_capacitor[branch.to] = true;
    }
  }
  std::vector<const Branch*> awkward;
  std::vector<const Branch*> beside_capacitor;
  for (const Branch& branch : whole.branches) {
    const double z_pu = std::hypot(branch.circuit.r_pu, branch.circuit.x_pu) * 100 / whole.base_mva;
    if (branch.circuit.x_pu < 0 || z_pu < near_zero_pu ||
        (z_pu < short_pu && holds_voltage[branch.from] && holds_voltage[branch.to])) {
      awkward.push_back(&branch);
    } else if (has_capacitor[branch.from] || has_capacitor[branch.to]) {
      beside_capacitor.push_back(&branch);
    }
  }
  awkward.insert(awkward.end(), beside_capacitor.begin(), beside_capacitor.end());
  return awkward;
}

/// The buses on a shortest way between a branch's ends over closed branches, or its ends alone if there is none.
std::vector<std::size_t> closed_path(const std::vector<std::vector<std::size_t>>& neighbours, const Branch& branch) {
  const std::size_t from = branch.from;
  const std::size_t to = branch.to;
  std::map<std::size_t, std::size_t> parent = {{from, from}};
  std::vector<std::size_t> order = {from};
  for (std::size_t next = 0; next < order.size() && !parent.contains(to); ++next) {
    for (const std::size_t neighbour : neighbours[order[next]]) {
      if (parent.emplace(neighbour, order[next]).second) {
        order.push_back(neighbour);
      }
    }
  }
  parent.emplace(to, from);
  std::vector<std::size_t> path = {to};
  while (path.back() != from) {
    path.push_back(parent.at(path.back()));
  }
  return path;
}

/// Buses that stay together, as the vertices of a graph.
struct Groups {
  std::vector<idx_t> of_bus;
  std::vector<idx_t> sizes;
  std::vector<std::map<idx_t, idx_t>> links;  ///< For each group, its neighbours and the branches to each.
};

/// Keeps groups no larger than one area, so that there are at least as many groups as areas.
Groups group_buses(const Grid& whole, int areas) {
  const std::size_t count = whole.buses.size();
  Sets sets(count);
  std::vector<std::size_t> sizes(count, 1);
  std::vector<std::vector<std::size_t>> neighbours(count);
  for (const Branch& branch : whole.branches) {
    if (branch.circuit.in_service) {
      neighbours[branch.from].push_back(branch.to);
      neighbours[branch.to].push_back(branch.from);
    }
  }
  for (const Branch* branch : awkward_branches(whole)) {
    // An open branch may be closed later, so it stays inside too. But it does not hold its area together.
    std::set<std::size_t> roots;
    std::size_t size = 0;
    for (const std::size_t bus : closed_path(neighbours, *branch)) {
      size += roots.insert(sets.find_set(bus)).second ? sizes[sets.find_set(bus)] : 0;
    }
    if (size <= count / areas) {
      for (const std::size_t root : roots) {
        sets.union_set(*roots.begin(), root);
      }
      sizes[sets.find_set(*roots.begin())] = size;
    }
  }
  Groups groups;
  std::vector<idx_t> of_root(count, -1);
  for (std::size_t bus = 0; bus < count; ++bus) {
    const std::size_t root = sets.find_set(bus);
    if (of_root[root] < 0) {
      of_root[root] = static_cast<idx_t>(groups.sizes.size());
      groups.sizes.push_back(static_cast<idx_t>(sizes[root]));
    }
    groups.of_bus.push_back(of_root[root]);
  }
  return groups;
}

/// METIS makes connected parts only of a connected graph. Open branches, and then invented ones, join the islands.
void link_groups(const Grid& whole, Groups& groups) {
  groups.links.resize(groups.sizes.size());
  Sets islands(groups.sizes.size());
  const auto link = [&](idx_t from, idx_t to, bool closed) {
    if (from != to && (closed || islands.find_set(from) != islands.find_set(to))) {
      ++groups.links[from][to];
      ++groups.links[to][from];
      islands.union_set(from, to);
    }
  };
  for (const bool closed : {true, false}) {
    for (const Branch& branch : whole.branches) {
      if (branch.circuit.in_service == closed) {
        link(groups.of_bus[branch.from], groups.of_bus[branch.to], closed);
      }
    }
  }
  for (idx_t group = 1; group < groups.sizes.size(); ++group) {
    link(group - 1, group, false);
  }
}

std::vector<idx_t> run_metis(Groups& groups, idx_t areas) {
  std::vector<idx_t> starts = {0};
  std::vector<idx_t> neighbours;
  std::vector<idx_t> weights;
  for (const auto& links : groups.links) {
    for (const auto& [neighbour, branches] : links) {
      neighbours.push_back(neighbour);
      weights.push_back(branches);
    }
    starts.push_back(static_cast<idx_t>(neighbours.size()));
  }
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_CONTIG] = 1;
  options[METIS_OPTION_SEED] = 1;
  options[METIS_OPTION_NCUTS] = 4;
  options[METIS_OPTION_UFACTOR] = 100;  // An area may be a tenth above the mean.
  auto vertices = static_cast<idx_t>(groups.sizes.size());
  idx_t constraints = 1;
  idx_t cut = 0;
  std::vector<idx_t> parts(vertices);
  if (METIS_PartGraphKway(&vertices, &constraints, starts.data(), neighbours.data(), groups.sizes.data(), nullptr,
                          weights.data(), &areas, nullptr, nullptr, options.data(), &cut, parts.data()) != METIS_OK) {
    throw std::runtime_error("METIS could not partition the network");
  }
  return parts;
}

/// On small graphs METIS leaves parts empty. Each takes half of the largest part: a subtree of a search tree, so that
/// both halves stay connected.
void fill_empty_parts(const Groups& groups, int areas, std::vector<idx_t>& parts) {
  std::vector<idx_t> members(areas);
  for (const idx_t part : parts) {
    ++members[part];
  }
  for (idx_t empty = 0; empty < areas; ++empty) {
    if (members[empty] > 0) {
      continue;
    }
    const auto largest = static_cast<idx_t>(std::ranges::max_element(members) - members.begin());
    std::vector<idx_t> order = {static_cast<idx_t>(std::ranges::find(parts, largest) - parts.begin())};
    std::map<idx_t, idx_t> parent = {{order[0], order[0]}};
    for (std::size_t next = 0; next < order.size(); ++next) {
      for (const auto& [neighbour, branches] : groups.links[order[next]]) {
        if (parts[neighbour] == largest && parent.emplace(neighbour, order[next]).second) {
          order.push_back(neighbour);
        }
      }
    }
    std::vector<idx_t> below(parts.size(), 1);
    for (std::size_t i = order.size() - 1; i > 0; --i) {
      below[parent[order[i]]] += below[order[i]];
    }
    const idx_t top = std::ranges::min(
        order, {}, [&](idx_t group) { return std::pair(std::abs(2 * below[group] - members[largest]), below[group]); });
    for (const idx_t group : order) {
      parts[group] = group == top || parts[parent[group]] == empty ? empty : largest;
    }
    members[empty] = below[top];
    members[largest] -= below[top];
  }
}

/// One node of each element, such that a center which has them all holds the outage.
std::vector<BusIndex> anchors_of(const Outage& outage, const Grid& whole, const NodesOfSchemes& schemes) {
  std::vector<BusIndex> nodes;
  std::ranges::transform(outage.further, std::back_inserter(nodes),
                         [&](TableRow element) { return node_of(whole, element, schemes); });
  for (const std::int32_t branch : outage.branches) {
    nodes.push_back(whole.branches[branch].from);
  }
  for (const std::int32_t tie : outage.ties) {
    nodes.push_back(whole.ties[tie].bus);
  }
  for (const std::int32_t unit : outage.generators) {
    nodes.push_back(whole.generators[unit].bus);
  }
  for (const std::int32_t line : outage.dc_lines) {
    nodes.push_back(whole.dc_terminals[line].bus);
  }
  return nodes;
}

/// The nodes that no border may part: those of a switch or of a transformer with a table of taps or three windings, a
/// device with what it watches, and perhaps those of one substation.
Topology inseparable_nodes(const Grid& whole, std::span<const Outage> outages, bool keeps_substations) {
  const Equipment& equipment = *whole.equipment;
  std::vector<NodePair> links;
  const auto join = [&](BusIndex bus, BusIndex other) {
    if (bus != no_row && other != no_row) {
      links.emplace_back(bus, other);
    }
  };
  std::map<std::pair<Table, std::int32_t>, BusIndex> first_nodes;
  const auto join_group = [&](Table table, std::int32_t group, BusIndex bus) {
    if (group != no_row) {
      join(bus, first_nodes.try_emplace({table, group}, bus).first->second);
    }
  };
  for (BusIndex node = 0; node < std::ssize(whole.buses); ++node) {
    if (const std::int32_t level = equipment.nodes[node].voltage_level; keeps_substations && level != no_row) {
      const std::int32_t substation = equipment.voltage_levels[level].substation;
      substation != no_row ? join_group(Table::substation, substation, node)
                           : join_group(Table::voltage_level, level, node);
    }
  }
  std::set<BusIndex> switched;
  for (const Switch& each : equipment.switches) {
    join(each.from, each.to);
    switched.insert({each.from, each.to});
  }
  for (const Branch& each : whole.branches) {  // Such a branch may bear the switch's rating.
    if (each.circuit.x_pu == 0 && each.circuit.r_pu == 0 &&
        (switched.contains(each.from) || switched.contains(each.to))) {
      join(each.from, each.to);
    }
  }
  for (std::size_t branch = 0; branch < whole.branches.size(); ++branch) {
    join_group(Table::transformer, equipment.branches[branch].transformer, whole.branches[branch].from);
    join_group(Table::transformer, equipment.branches[branch].transformer, whole.branches[branch].to);
  }
  for (std::size_t unit = 0; unit < whole.generators.size(); ++unit) {
    join(whole.generators[unit].bus, equipment.units[unit].regulated_bus);
    if (const std::int32_t pool = equipment.units[unit].pool; pool != 0) {
      join_group(Table::gen, pool, whole.generators[unit].bus);
    }
  }
  for (const Shunt& shunt : equipment.shunts) {
    join(shunt.bus, shunt.regulated_bus);
  }
  for (const TapChanger& changer : equipment.taps) {
    join(bus_at_end(whole, changer.branch, false), bus_at_end(whole, changer.branch, true));
    join(bus_at_end(whole, changer.branch, false), changer.regulated_bus);
  }
  const NodesOfSchemes schemes = nodes_of_schemes(whole);
  NodesOfSchemes together = schemes;
  for (const Outage& outage : outages) {
    together.push_back(anchors_of(outage, whole, schemes));
  }
  for (const std::vector<BusIndex>& nodes : together) {
    for (const BusIndex node : nodes) {
      join(node, nodes.front());
    }
  }
  return topology_of(whole, links);
}

void partition_nodes(Grid& whole, int areas, std::span<const Outage> outages) {
  Topology groups = inseparable_nodes(whole, outages, true);
  if (areas > std::ssize(groups.node_of)) {
    groups = inseparable_nodes(whole, outages, false);
  }
  if (areas > std::ssize(groups.node_of)) {
    throw InputError(
        fmt::format("cannot make {} areas: switches, regulators, schemes and outages tie the nodes into {} groups",
                    areas, groups.node_of.size()));
  }
  Grid coarse = bus_branch_grid(whole, groups);
  coarse.buses.resize(groups.node_of.size());  // No area may be only the far bus of a tie.
  std::erase_if(coarse.branches, [&](const Branch& branch) {
    return branch.from == branch.to || branch.to >= std::ssize(coarse.buses);
  });
  partition(coarse, areas);
  for (std::size_t node = 0; node < whole.buses.size(); ++node) {
    whole.buses[node].area = coarse.buses[groups.bus_of[node]].area;
  }
}

}  // namespace

void partition(Grid& whole, int areas, std::span<const Outage> outages) {
  if (whole.equipment && is_whole_study(whole)) {
    partition_nodes(whole, areas, outages);
    return;
  }
  if (areas < 1 || areas > whole.buses.size()) {
    throw InputError(fmt::format("cannot make {} areas of {} buses", areas, whole.buses.size()));
  }
  Groups groups = group_buses(whole, areas);
  link_groups(whole, groups);
  // With only a few groups to a part, METIS fails and says so on standard output.
  const bool roomy = areas > 1 && groups.sizes.size() >= 4 * static_cast<std::size_t>(areas);
  std::vector<idx_t> parts = roomy ? run_metis(groups, areas) : std::vector<idx_t>(groups.sizes.size());
  fill_empty_parts(groups, areas, parts);
  for (std::size_t bus = 0; bus < whole.buses.size(); ++bus) {
    whole.buses[bus].area = parts[groups.of_bus[bus]] + 1;
  }
}

}  // namespace tieline::grid
