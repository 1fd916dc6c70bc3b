#include "grid/split/split.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/check.hpp"
#include "grid/model/actions.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"
#include "grid/model/topology.hpp"
#include "grid/split/split_named.hpp"

namespace tieline::grid {
namespace {

CenterId owner(const Grid& whole, BusIndex bus) {
  return static_cast<CenterId>(whole.buses[bus].area);
}

/// The from end's first.
std::array<CenterId, 2> dc_owners(const Grid& whole, std::int32_t terminal) {
  const std::vector<std::int32_t> ends = ends_of(whole, terminal);
  const DcTerminal& first = whole.dc_terminals[ends.front()];
  std::array owners{owner(whole, first.bus), owner(whole, whole.dc_terminals[ends.back()].bus)};
  if (first.end == DcEnd::to) {
    std::ranges::reverse(owners);
  }
  return owners;
}

void add_ties(const Grid& whole, const Branch& branch, std::span<const BusIndex> local,
              std::map<CenterId, Model>& models) {
  // The transformer stands at the from end, so the midpoint is at the to bus's voltage level.
  HalfTie half{.id = static_cast<TieId>(branch.element),
               .element = branch.element,
               .peer = owner(whole, branch.to),
               .bus = local[branch.from],
               .base_kv = whole.buses[branch.to].base_kv,
               .circuit = branch.circuit};
  models[owner(whole, branch.from)].grid.ties.push_back(half);
  half.peer = owner(whole, branch.from);
  half.bus = local[branch.to];
  half.from_end = false;
  half.circuit.tap = 1;
  half.circuit.shift_deg = 0;
  models[owner(whole, branch.to)].grid.ties.push_back(half);
}

std::map<CenterId, Model> split_grid(const Grid& whole) {
  std::map<CenterId, Model> models;
  std::vector<BusIndex> local;
  std::multimap<std::int32_t, BusIndex> references;
  for (const Bus& bus : whole.buses) {
    if (bus.area < 1) {
      throw InputError(fmt::format("{} has BUS_AREA {}; number the areas from 1, or choose them with --areas",
                                   designation(whole, Table::bus, static_cast<BusIndex>(local.size())), bus.area));
    }
    Grid& part = models[static_cast<CenterId>(bus.area)].grid;
    part.base_mva = whole.base_mva;
    local.push_back(static_cast<BusIndex>(part.buses.size()));
    part.buses.emplace_back(bus).reference_rank = 0;
    if (bus.type == BusType::reference) {
      references.emplace(whole.equipment ? bus.reference_rank : 0, static_cast<BusIndex>(local.size() - 1));
    }
  }
  for (std::int32_t rank = 0; const auto& [stated_rank, bus] : references) {
    models[owner(whole, bus)].grid.buses[local[bus]].reference_rank = rank++;
  }
  for (const Generator& unit : whole.generators) {
    models[owner(whole, unit.bus)].grid.generators.emplace_back(unit).bus = local[unit.bus];
  }
  for (std::int32_t position = 0; position < std::ssize(whole.dc_terminals); ++position) {
    DcTerminal terminal = whole.dc_terminals[position];
    const CenterId center = owner(whole, terminal.bus);
    if (const auto [from, to] = dc_owners(whole, position); from != to && terminal.end != DcEnd::unstated) {
      terminal.peer = center == from ? to : from;
    }
    terminal.bus = local[terminal.bus];
    models[center].grid.dc_terminals.push_back(terminal);
  }
  for (const Branch& branch : whole.branches) {
    if (owner(whole, branch.from) == owner(whole, branch.to)) {
      models[owner(whole, branch.from)].grid.branches.push_back(
          {branch.element, local[branch.from], local[branch.to], branch.circuit});
    } else {
      add_ties(whole, branch, local, models);
    }
  }
  for (const HalfTie& tie : whole.ties) {
    models[owner(whole, tie.bus)].grid.ties.emplace_back(tie).bus = local[tie.bus];
  }
  for (auto& [center, model] : models) {
    if (whole.equipment) {
      add_equipment(whole, model.grid);
    } else {
      model.grid.names = names_of_buses(model.grid, whole);
    }
  }
  return models;
}

CenterId outage_owner(const Grid& whole, const Outage& outage, const NodesOfSchemes& schemes) {
  std::vector<std::array<CenterId, 2>> holders;
  holders.reserve(outage.branches.size() + outage.generators.size() + outage.dc_lines.size());
  for (const std::int32_t branch : outage.branches) {
    holders.push_back({owner(whole, whole.branches[branch].from), owner(whole, whole.branches[branch].to)});
  }
  for (const std::int32_t tie : outage.ties) {
    holders.push_back({owner(whole, whole.ties[tie].bus), owner(whole, whole.ties[tie].bus)});
  }
  for (const std::int32_t unit : outage.generators) {
    holders.push_back({owner(whole, whole.generators[unit].bus), owner(whole, whole.generators[unit].bus)});
  }
  for (const std::int32_t line : outage.dc_lines) {
    holders.push_back(dc_owners(whole, line));
  }
  for (const TableRow& element : outage.further) {
    const CenterId center = owner(whole, node_of(whole, element, schemes));
    holders.push_back({center, center});
  }
  check(!holders.empty(), "an outage has an element");
  // Two centers can hold it all only if every element is a tie between them, and then the from end comes first.
  for (const CenterId candidate : holders.front()) {
    if (std::ranges::all_of(holders, [&](const auto& ends) { return std::ranges::count(ends, candidate) > 0; })) {
      return candidate;
    }
  }
  throw InputError(fmt::format("no one center holds all the elements of the outage '{}'", outage.id));
}

/// Where `element` is in `rows`, or would be.
template <typename Row>
std::int32_t position_of(const std::vector<Row>& rows, std::int32_t element) {
  return static_cast<std::int32_t>(std::ranges::lower_bound(rows, element, {}, &Row::element) - rows.begin());
}

Outage localise(const Grid& whole, const Outage& outage, const Grid& part, RowFinder& finder) {
  Outage local{.id = outage.id};
  const auto add_tie = [&](std::int32_t element) {
    local.ties.push_back(finder.by_number(Table::branch, element).value() -
                         static_cast<std::int32_t>(part.branches.size()));
  };
  for (const std::int32_t position : outage.branches) {
    const Branch& branch = whole.branches[position];
    if (owner(whole, branch.from) == owner(whole, branch.to)) {
      local.branches.push_back(position_of(part.branches, branch.element));
    } else {
      add_tie(branch.element);
    }
  }
  for (const std::int32_t position : outage.ties) {
    add_tie(whole.ties[position].element);
  }
  for (const std::int32_t position : outage.generators) {
    local.generators.push_back(position_of(part.generators, whole.generators[position].element));
  }
  for (const std::int32_t position : outage.dc_lines) {
    local.dc_lines.push_back(finder.by_number(Table::dcline, whole.dc_terminals[position].element).value());
  }
  for (const auto& [table, position] : outage.further) {
    local.further.push_back({table, finder.by_number(table, number_at(whole, table, position)).value()});
  }
  return local;
}

}  // namespace

bool is_whole_study(const Grid& grid) {
  return std::ranges::all_of(grid.ties, [](const HalfTie& tie) { return tie.peer == CenterId{}; });
}

std::map<CenterId, Model> split(const Grid& whole, std::span<const Outage> outages) {
  if (!is_whole_study(whole)) {
    throw InputError(
        "the case has ties to peers, as in a table mpc.tie, so it is one center's model and not a whole study");
  }
  std::map<CenterId, Model> models = split_grid(whole);
  std::map<CenterId, RowFinder> finders;
  const NodesOfSchemes schemes = nodes_of_schemes(whole);
  for (const Outage& outage : outages) {
    const CenterId center = outage_owner(whole, outage, schemes);
    Model& model = models.at(center);
    model.outages.push_back(localise(whole, outage, model.grid, finders.try_emplace(center, model.grid).first->second));
  }
  return models;
}

std::vector<CenterId> precedence_of(const Grid& whole) {
  std::vector<Generator> units = whole.generators;
  std::ranges::stable_sort(units, std::greater{}, [&](const Generator& unit) {
    // The order matters once the reference is lost.
    return std::pair(unit.in_service && whole.buses[unit.bus].type != BusType::reference, unit.pmax_mw);
  });
  std::vector<CenterId> centers;
  for (const Generator& unit : units) {
    if (const CenterId center = owner(whole, unit.bus); std::ranges::find(centers, center) == centers.end()) {
      centers.push_back(center);
    }
  }
  return centers;
}

Snapshot split_snapshot(const Grid& whole, const Snapshot& snapshot, const Grid& part) {
  RowFinder finder(part);
  Readings readings(part);
  for (const auto& [field, index, value] : snapshot.readings) {
    const Table table = info(field).table;
    const auto local = finder.by_number(table, number_at(whole, table, index));
    if (local && is_fixed_on_tie(part, field, *local)) {
      throw InputError(fmt::format("{} becomes a tie, whose {} no snapshot can state", designation(whole, table, index),
                                   info(field).name));
    }
    if (local && table == Table::branch && is_measurement(field) && *local >= std::ssize(part.branches)) {
      const bool is_active = field == Field::branch_p_measured || field == Field::branch_p_to_measured;
      if (part.ties[*local - part.branches.size()].from_end != is_at_far_end(part, field, *local)) {
        readings.add({is_active ? Field::branch_p_measured : Field::branch_q_measured, *local, value});
      }
    } else if (local && !belongs_to_peer(part, field, *local) &&
               (table != Table::dcline || has_dc_end(part, field, *local))) {
      readings.add({field, *local, value});
    }
  }
  for (const Reading& reading : readings.unstated()) {
    readings.add(reading);
  }
  return readings.snapshot();
}

}  // namespace tieline::grid
