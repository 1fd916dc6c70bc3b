#include "grid/model/gauge_loops.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "base/rules.hpp"

namespace tieline::grid {
namespace {

/// The solver's least, for each MVA of the base.
constexpr double switch_reactance_pu = 1e-9;
/// So many switches does a gauge count for, where one cannot be made up for. More would move the voltages further.
constexpr double dominant_weight = 100;
/// An unrated switch beside those counts for so little. Voltages could not state the flow in a smaller one.
constexpr double shorting_weight = 0.01;

using Rows = std::vector<std::int32_t>;
using Sets = boost::disjoint_sets_with_storage<>;

std::map<std::size_t, Rows> grouped(const Rows& rows, Sets& sets) {
  std::map<std::size_t, Rows> groups;
  for (const std::int32_t row : rows) {
    groups[sets.find_set(row)].push_back(row);
  }
  return groups;
}

/// Joins the branches that share a loop, by the loops which those outside a spanning forest close.
Sets loops_of(const Grid& grid, const std::map<BusIndex, Rows>& switches_at) {
  struct Step {
    int depth = 0;
    BusIndex parent = 0;
    std::int32_t row = -1;
  };
  Sets loops(grid.branches.size());
  std::map<BusIndex, Step> forest;
  const auto close = [&](std::int32_t row, BusIndex one, BusIndex other) {
    while (one != other) {
      BusIndex& deeper = forest.at(one).depth > forest.at(other).depth ? one : other;
      loops.union_set(row, forest.at(deeper).row);
      deeper = forest.at(deeper).parent;
    }
  };
  for (const auto& [root, _] : switches_at) {
    std::vector<BusIndex> reached(forest.try_emplace(root).second ? 1 : 0, root);
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const BusIndex near = reached[next];
      for (const std::int32_t row : switches_at.at(near)) {
        const BusIndex far = grid.branches[row].from == near ? grid.branches[row].to : grid.branches[row].from;
        if (forest.try_emplace(far, forest.at(near).depth + 1, near, row).second) {
          reached.push_back(far);
        } else {
          close(row, near, far);
        }
      }
    }
  }
  return loops;
}

/// By bus, whether power can pass it by anything but a switch.
std::vector<bool> tapped_buses(const Grid& grid) {
  std::vector<bool> is_tapped;
  is_tapped.reserve(grid.buses.size());
  for (const Bus& bus : grid.buses) {
    is_tapped.push_back(bus.pd_mw != 0 || bus.qd_mvar != 0 || bus.gs_mw != 0 || bus.bs_mvar != 0);
  }
  for (const Branch& branch : grid.branches) {
    if (branch.circuit.in_service && !branch.circuit.is_switch) {
      is_tapped[branch.from] = is_tapped[branch.to] = true;
    }
  }
  const auto tap = [&](const auto& rows) {
    for (const auto& row : rows) {
      is_tapped[row.bus] = true;
    }
  };
  tap(grid.generators);
  tap(grid.ties);
  tap(grid.dc_terminals);
  return is_tapped;
}

/// The branches of a chain are in series. Each chain gets the same reactance for each of its gauges.
void level(Grid& grid, const std::map<std::size_t, Rows>& chains, Rules rules) {
  const auto is_gauge = [&](std::int32_t row) { return grid.branches[row].circuit.is_gauge; };
  const auto switches_per_gauge = [&](const Rows& chain) {
    const auto gauges = static_cast<double>(std::ranges::count_if(chain, is_gauge));
    return gauges > 0 ? static_cast<double>(chain.size()) / gauges - 1 : dominant_weight;
  };
  double most = 0;
  for (const auto& [_, chain] : chains) {
    most = std::max(most, switches_per_gauge(chain));
  }
  const auto is_rated = [&](const auto& each) { return std::ranges::any_of(each.second, is_gauge); };
  const bool has_shorts = rule::shorts_rated_switches(rules) && std::ranges::any_of(chains, is_rated);
  for (const auto& each : chains) {
    const double lacking = most - switches_per_gauge(each.second);
    const bool shorts = has_shorts && !is_rated(each);
    for (const std::int32_t row : each.second) {
      if (is_gauge(row) && lacking > 0) {
        grid.branches[row].circuit.x_pu = (1 + lacking) * switch_reactance_of(grid);
      } else if (shorts) {
        grid.branches[row].circuit.x_pu = shorting_weight * switch_reactance_of(grid);
      }
    }
  }
}

}  // namespace

double switch_reactance_of(const Grid& grid) {
  return switch_reactance_pu * grid.base_mva;
}

void level_gauge_loops(Grid& grid, Rules rules) {
  if (std::ranges::none_of(grid.branches, [](const Branch& branch) { return branch.circuit.is_gauge; })) {
    return;
  }
  Rows closed;
  std::map<BusIndex, Rows> switches_at;
  for (std::int32_t row = 0; row < std::ssize(grid.branches); ++row) {
    if (const Branch& each = grid.branches[row];
        each.circuit.is_switch && each.circuit.in_service && each.from != each.to) {
      closed.push_back(row);
      switches_at[each.from].push_back(row);
      switches_at[each.to].push_back(row);
    }
  }
  Sets chains(grid.branches.size());
  const std::vector<bool> is_tapped = tapped_buses(grid);
  for (const auto& [bus, rows] : switches_at) {
    if (rows.size() == 2 && !is_tapped[bus]) {
      chains.union_set(rows[0], rows[1]);
    }
  }
  Sets loops = loops_of(grid, switches_at);
  for (const auto& [_, loop] : grouped(closed, loops)) {
    level(grid, grouped(loop, chains), rules);
  }
}

}  // namespace tieline::grid
