#include "grid/model/selection.hpp"

#include <algorithm>

#include "grid/model/dc_lines.hpp"

namespace tieline::grid {
namespace {

using Positions = Selection::Positions;

/// Gives each row's group.
template <typename Row>
std::vector<int> sort_rows(const std::vector<Row>& rows, std::vector<Selection>& selections,
                           Positions Selection::* list, const auto& group_of) {
  std::vector<int> groups;
  groups.reserve(rows.size());
  for (const Row& row : rows) {
    if (const int group = group_of(row); groups.emplace_back(group) >= 0) {
      (selections[group].*list).push_back(static_cast<std::int32_t>(groups.size()) - 1);
    }
  }
  return groups;
}

template <typename Row>
std::vector<Row> rows_at(const std::vector<Row>& rows, const Positions& positions) {
  std::vector<Row> chosen(positions.size());
  std::ranges::transform(positions, chosen.begin(), [&](std::int32_t position) { return rows[position]; });
  return chosen;
}

Positions places_in(const Positions& selected, const Positions& positions) {
  Positions places;
  for (const std::int32_t position : positions) {
    if (const auto place = place_in(selected, position)) {
      places.push_back(*place);
    }
  }
  return places;
}

}  // namespace

std::vector<Selection> select(const Model& model, std::span<const int> group_of_bus, std::size_t count) {
  const Grid& grid = model.grid;
  std::vector<Selection> selections(count);
  const auto at_bus = [&](const auto& row) { return group_of_bus[row.bus]; };
  std::vector<int> buses(group_of_bus.begin(), group_of_bus.end());
  for (const Controller& controller : grid.controllers) {
    buses[controller.bus] = buses[controller.regulated];
  }
  sort_rows(buses, selections, &Selection::buses, std::identity());
  const auto generators = sort_rows(grid.generators, selections, &Selection::generators, at_bus);
  const auto ties = sort_rows(grid.ties, selections, &Selection::ties, at_bus);
  const auto terminals = sort_rows(grid.dc_terminals, selections, &Selection::dc_terminals, at_bus);
  const auto branches = sort_rows(grid.branches, selections, &Selection::branches, [&](const Branch& branch) {
    return group_of_bus[branch.from] == group_of_bus[branch.to] ? group_of_bus[branch.from] : -1;
  });
  for (std::int32_t position = 0; position < std::ssize(model.outages); ++position) {
    const auto note = [&](const Positions& elements, const std::vector<int>& groups) {
      for (const std::int32_t element : elements) {
        if (const int group = groups[element];
            group >= 0 && (selections[group].outages.empty() || selections[group].outages.back() != position)) {
          selections[group].outages.push_back(position);
        }
      }
    };
    const Outage& outage = model.outages[position];
    note(outage.branches, branches);
    note(outage.ties, ties);
    note(outage.generators, generators);
    note(terminals_of(grid, outage), terminals);
  }
  return selections;
}

std::optional<std::int32_t> place_in(const Positions& selected, std::int32_t position) {
  const auto found = std::ranges::lower_bound(selected, position);
  if (found == selected.end() || *found != position) {
    return std::nullopt;
  }
  return static_cast<std::int32_t>(found - selected.begin());
}

Grid part_of(const Grid& grid, const Selection& selection) {
  Grid part{.base_mva = grid.base_mva,
            .buses = rows_at(grid.buses, selection.buses),
            .generators = rows_at(grid.generators, selection.generators),
            .branches = rows_at(grid.branches, selection.branches),
            .ties = rows_at(grid.ties, selection.ties),
            .dc_terminals = rows_at(grid.dc_terminals, selection.dc_terminals),
            .working_base_mva = grid.working_base_mva};
  if (grid.placement) {
    part.placement = grid.placement;
    part.part = std::make_shared<const Selection>(selection);
  }
  const auto renumber = [&](auto& rows, auto end) {
    for (auto& row : rows) {
      row.*end = place_in(selection.buses, row.*end).value();
    }
  };
  renumber(part.generators, &Generator::bus);
  renumber(part.branches, &Branch::from);
  renumber(part.branches, &Branch::to);
  renumber(part.ties, &HalfTie::bus);
  renumber(part.dc_terminals, &DcTerminal::bus);
  for (Generator& unit : part.generators) {
    if (BusIndex& regulated = unit.control.regulated_bus; regulated != no_row) {
      // A unit whose regulated bus is in another island keeps its QG. Its own island was found live before that was
      // known, so it must still count as a unit that can carry one.
      regulated = place_in(selection.buses, regulated).value_or(no_row);
      unit.keeps_output = unit.keeps_output && (!unit.regulates || regulated != no_row);
      unit.regulates = unit.regulates && regulated != no_row;
    }
  }
  for (const auto& [bus, regulated, path] : grid.controllers) {
    if (const auto place = place_in(selection.buses, bus)) {
      part.controllers.push_back(
          {*place, place_in(selection.buses, regulated).value(), places_in(selection.buses, path)});
    }
  }
  const auto branch_count = static_cast<std::int32_t>(grid.branches.size());
  for (const FlowLimit& limit : grid.limits) {
    const bool is_tie = limit.branch >= branch_count;
    if (const auto place = is_tie ? place_in(selection.ties, limit.branch - branch_count)
                                  : place_in(selection.branches, limit.branch)) {
      part.limits.emplace_back(limit).branch = *place + (is_tie ? static_cast<std::int32_t>(part.branches.size()) : 0);
    }
  }
  return part;
}

Model part_of(const Model& model, const Selection& selection) {
  Model part{.grid = part_of(model.grid, selection)};
  for (const std::int32_t position : selection.outages) {
    const Outage& outage = model.outages[position];
    part.outages.push_back({outage.id, places_in(selection.branches, outage.branches),
                            places_in(selection.ties, outage.ties), places_in(selection.generators, outage.generators),
                            places_in(selection.dc_terminals, terminals_of(model.grid, outage))});
    for (const auto& [table, row] : outage.tripped) {
      if (const auto place = place_in(table == Table::gen ? selection.generators : selection.branches, row)) {
        part.outages.back().tripped.push_back({table, *place});
      }
    }
  }
  return part;
}

}  // namespace tieline::grid
