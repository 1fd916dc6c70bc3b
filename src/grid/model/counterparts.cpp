#include "grid/model/counterparts.hpp"

#include <algorithm>
#include <set>

#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"

namespace tieline::grid {
namespace {

struct Site {
  std::optional<TableRow> end;
  std::optional<TableRow> other_end;
  std::int64_t mark = 0;  ///< In place of `other_end`.
  double size = 0;        ///< It tells apart what has the same ends.
};

Site site_of(const Grid& grid, Table table, std::int32_t position) {
  const auto bus = [](BusIndex index) { return TableRow{Table::bus, index}; };
  const auto of_tie = [&](const HalfTie& tie) {
    return Site{.end = bus(tie.bus), .mark = -1 - std::int64_t{raw(tie.id)}, .size = tie.circuit.x_pu};
  };
  switch (table) {
    case Table::gen:
      return {.end = bus(grid.generators[position].bus), .size = grid.generators[position].pmax_mw};
    case Table::branch: {
      if (position >= std::ssize(grid.branches)) {
        return of_tie(grid.ties[position - grid.branches.size()]);
      }
      const Branch& branch = grid.branches[position];
      return {.end = bus(branch.from), .other_end = bus(branch.to), .size = branch.circuit.x_pu};
    }
    case Table::tie:
      return of_tie(grid.ties[position]);
    case Table::dcline:
      return {.end = bus(grid.dc_terminals[position].bus), .mark = raw(grid.dc_terminals[position].peer)};
    case Table::switchgear:
      return {bus(grid.equipment->switches[position].from), bus(grid.equipment->switches[position].to)};
    case Table::load:
      return {.end = bus(grid.equipment->loads[position].bus), .size = grid.equipment->loads[position].p_mw};
    case Table::shunt:
      return {.end = bus(grid.equipment->shunts[position].bus), .size = grid.equipment->shunts[position].b_mvar};
    case Table::tap:
      return {TableRow{Table::branch, grid.equipment->taps[position].branch}};
    case Table::limit: {
      const FlowLimit& limit = grid.limits[position];
      return {.end = TableRow{Table::branch, limit.branch},
              .mark = 2 * raw(limit.unit) + (limit.at_to_end ? 1 : 0),
              .size = limit.duration_s};
    }
    default:
      return {.mark = number_at(grid, table, position)};
  }
}

std::optional<std::int32_t> namesake(const Grid& own, const Grid& other, Table table, std::int32_t position) {
  const std::string_view name = name_at(own, table, position);
  const std::vector<std::int32_t> found = rows_named(other, table, name);
  return found.size() == 1 && rows_named(own, table, name).size() == 1 ? std::optional(found.front()) : std::nullopt;
}

}  // namespace

std::vector<std::int32_t> rows_named(const Grid& grid, Table table, std::string_view name) {
  std::vector<std::int32_t> rows;
  const auto search = [&](Table list, std::int32_t offset) {
    const NameList& names = grid.names->identifiers[raw(list)];
    for (auto row = names.find(name); row && rows.size() < 2; row = names.find(name, *row + 1)) {
      rows.push_back(offset + *row);
    }
  };
  if (grid.names && !name.empty()) {
    search(table, 0);
    if (table == Table::branch) {
      search(Table::tie, static_cast<std::int32_t>(grid.branches.size()));
    }
  }
  return rows;
}

std::optional<std::int32_t> Counterparts::find(Table table, std::int32_t position) {
  if (&from_ == &to_) {
    return position;
  }
  if (const auto named = namesake(from_, to_, table, position)) {
    return named;
  }
  const std::optional<Ends> ends = moved_ends(table, position);
  return ends ? among(rivals_in(table).at(*ends), table, position) : std::nullopt;
}

std::optional<Counterparts::Ends> Counterparts::moved_ends(Table table, std::int32_t position) {
  const Site site = site_of(from_, table, position);
  const auto moved = [this](std::optional<TableRow> end, std::int64_t otherwise) {
    return end ? std::optional<std::int64_t>(find(end->table, end->position)) : otherwise;
  };
  const auto first = moved(site.end, 0);
  const auto second = moved(site.other_end, site.mark);
  return first && second ? std::optional(Ends{*first, *second}) : std::nullopt;
}

const std::map<Counterparts::Ends, Counterparts::Rivals>& Counterparts::rivals_in(Table table) {
  auto& kept = rivals_[raw(table)];
  if (kept) {
    return *kept;
  }
  std::map<Ends, Rivals>& all = kept.emplace();
  for (std::int32_t row = 0; row < table_size(from_, table); ++row) {
    if (const auto ends = namesake(from_, to_, table, row) ? std::nullopt : moved_ends(table, row)) {
      all[*ends].from.push_back(row);
    }
  }
  for (std::int32_t row = 0; row < table_size(to_, table); ++row) {
    if (const Site site = site_of(to_, table, row); !namesake(to_, from_, table, row)) {
      all[{site.end ? site.end->position : 0, site.other_end ? site.other_end->position : site.mark}].to.push_back(row);
    }
  }
  return all;
}

std::optional<std::int32_t> Counterparts::among(Rivals rivals, Table table, std::int32_t position) const {
  const auto numbers = [table](const Grid& grid, const std::vector<std::int32_t>& rows) {
    std::set<std::int64_t> all;
    for (const std::int32_t row : rows) {
      all.insert(number_at(grid, table, row));
    }
    return all;
  };
  const auto sizes = [table](const Grid& grid, const std::vector<std::int32_t>& rows) {
    std::multiset<double> all;
    for (const std::int32_t row : rows) {
      all.insert(site_of(grid, table, row).size);
    }
    return all;
  };
  if (numbers(from_, rivals.from) != numbers(to_, rivals.to) || sizes(from_, rivals.from) == sizes(to_, rivals.to)) {
    const double size = site_of(from_, table, position).size;
    std::erase_if(rivals.from, [&](std::int32_t row) { return site_of(from_, table, row).size != size; });
    std::erase_if(rivals.to, [&](std::int32_t row) { return site_of(to_, table, row).size != size; });
  }
  // Twins keep their order when the rows shift.
  if (rivals.from.size() == rivals.to.size() && numbers(from_, rivals.from) != numbers(to_, rivals.to)) {
    const std::int32_t row = rivals.to[std::ranges::find(rivals.from, position) - rivals.from.begin()];
    return name_at(from_, table, position) == name_at(to_, table, row) ? std::optional(row) : std::nullopt;
  }
  const auto found = std::ranges::find(rivals.to, number_at(from_, table, position),
                                       [&](std::int32_t row) { return number_at(to_, table, row); });
  return found == rivals.to.end() ? std::nullopt : std::optional(*found);
}

}  // namespace tieline::grid
