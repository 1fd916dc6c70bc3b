#include "grid/diagnosis/review.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "grid/model/equipment.hpp"
#include "grid/model/islands.hpp"
#include "grid/model/names.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {
namespace {

using Numbers = std::vector<std::int64_t>;

/// Buses live through a tie or a running unit.
Numbers dark_buses(const Grid& grid) {
  const std::vector<BusIndex> islands = islands_of(grid);
  const auto is_there = [&](BusIndex bus) { return grid.buses[bus].type != BusType::isolated; };
  std::vector<bool> live(islands.size());
  for (const HalfTie& tie : grid.ties) {
    live[islands[tie.bus]] = live[islands[tie.bus]] || tie.circuit.in_service;
  }
  for (const Generator& unit : grid.generators) {
    live[islands[unit.bus]] = live[islands[unit.bus]] || unit.in_service;
  }
  Numbers dark;
  for (BusIndex bus = 0; bus < islands.size(); ++bus) {
    if (is_there(bus) && !grid.buses[bus].hidden && !live[islands[bus]]) {
      dark.push_back(grid.buses[bus].number);
    }
  }
  return dark;
}

Numbers overruled_setpoints(const Grid& grid) {
  std::map<BusIndex, double> setpoints_pu;
  Numbers overruled;
  for (const Generator& unit : grid.generators) {
    const BusType type = grid.buses[unit.bus].type;
    if (unit.in_service && unit.regulates && (type == BusType::pv || type == BusType::reference) &&
        setpoints_pu.try_emplace(unit.bus, unit.vg_pu).first->second != unit.vg_pu && unit.vg_pu != 0) {
      overruled.push_back(unit.element);
    }
  }
  return overruled;
}

Numbers fixed_dc_terminals(const Grid& grid) {
  std::set<std::int64_t> lines;
  for (const DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.in_service && terminal.end == DcEnd::unstated) {
      lines.insert(terminal.element);
    }
  }
  return {lines.begin(), lines.end()};
}

template <typename Element>
Numbers elements_where(const std::vector<Element>& elements, const auto& condition) {
  Numbers found;
  for (const Element& each : elements) {
    if (condition(each)) {
      found.push_back(each.element);
    }
  }
  return found;
}

}  // namespace

void add_remark(std::vector<std::string>& remarks, std::string_view what, const Numbers& numbers, const Grid& model,
                Table table) {
  std::vector<std::string> first;
  for (const std::int64_t number : std::span(numbers).first(std::min<std::size_t>(numbers.size(), 5))) {
    first.push_back(number_and_name(model, table, number));
  }
  const std::size_t others = numbers.size() - first.size();
  if (!numbers.empty()) {
    remarks.push_back(
        fmt::format("{}: {}{}", what, fmt::join(first, ", "), others == 0 ? "" : fmt::format(" and {} more", others)));
  }
}

Numbers further_references(const Grid& grid) {
  const std::vector<BusIndex> islands = islands_of(grid);
  std::multimap<std::int32_t, BusIndex> by_rank;
  for (BusIndex bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (grid.buses[bus].type == BusType::reference) {
      by_rank.emplace(grid.buses[bus].reference_rank, bus);
    }
  }
  std::set<BusIndex> referred;
  Numbers further;
  for (const auto& [rank, bus] : by_rank) {
    if (!referred.insert(islands[bus]).second) {
      further.push_back(grid.buses[bus].number);
    }
  }
  return further;
}

std::vector<std::string> review(const Grid& model) {
  const Grid grid = model.equipment ? with_snapshot(model, {}) : model;
  std::vector<std::string> remarks;
  const auto remark = [&](Table table, std::string_view what, const Numbers& numbers) {
    add_remark(remarks, what, numbers, model, table);
  };
  std::set<std::int64_t> limited;
  for (const FlowLimit& limit : grid.limits) {
    if (limit.value > 0) {
      limited.insert(number_at(grid, Table::branch, limit.branch));
    }
  }
  const auto unrated = [&](const auto& branch) {
    return branch.circuit.in_service && branch.circuit.ratings == Ratings() && !limited.contains(branch.element);
  };
  remark(Table::bus, "Buses that are cut off, and will be de-energised", dark_buses(grid));
  remark(Table::gen, "Generators whose VG gives way to an earlier unit on their bus", overruled_setpoints(grid));
  remark(Table::gen, "Generators whose PG is outside PMIN and PMAX",
         elements_where(grid.generators, [&](const Generator& unit) {
           const bool keeps_output = model.equipment && unit.pmin_mw == 0 && unit.pmax_mw == 0;
           return unit.in_service && !keeps_output && (unit.pg_mw < unit.pmin_mw || unit.pg_mw > unit.pmax_mw);
         }));
  remark(Table::branch, "Branches with no rating, whose overloads cannot be found",
         elements_where(grid.branches, unrated));
  remark(Table::branch, "Ties with no rating here", elements_where(grid.ties, unrated));
  remark(Table::dcline,
         "DC terminals without FROM_END, which no other center checks, and which run on if an end elsewhere is dark",
         fixed_dc_terminals(grid));
  if (model.equipment) {
    // Fitted shares of real loads can lie outside 0 and 1, so they are not refused.
    remark(Table::load, "Loads with a share over 2, where 1 is the whole load",
           elements_where(model.equipment->loads, [](const Load& load) {
             return std::max({load.p_impedance, load.q_impedance, load.p_current, load.q_current}) > 2;
           }));
  }
  return remarks;
}

}  // namespace tieline::grid
