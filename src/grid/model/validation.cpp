#include "grid/model/validation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "grid/formats/csv_numbers.hpp"
#include "grid/model/actions.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/schema.hpp"
#include "grid/model/topology.hpp"
#include "grid/model/unit_limits.hpp"

namespace tieline::grid {
namespace {

using Found = std::optional<Flaw>;

/// `cause_of` gives the empty text for a sound row. It may take the row's position too.
template <typename Row, typename Rule>
Found first_flaw(Table table, const std::vector<Row>& rows, const Rule& cause_of) {
  for (std::int32_t position = 0; position < std::ssize(rows); ++position) {
    std::string cause;
    if constexpr (std::is_invocable_v<Rule, const Row&>) {
      cause = cause_of(rows[position]);
    } else {
      cause = cause_of(rows[position], position);
    }
    if (!cause.empty()) {
      return Flaw{{table, position}, std::move(cause)};
    }
  }
  return std::nullopt;
}

TableRow own_row(const Grid& grid, Table table, std::int32_t position) {
  const auto branches = static_cast<std::int32_t>(grid.branches.size());
  return table == Table::branch && position >= branches ? TableRow{Table::tie, position - branches}
                                                        : TableRow{table, position};
}

Found flaw_in_buses(const Grid& grid) {
  if (const auto twin = Numbering(grid, Table::bus).repeated()) {
    return Flaw{{Table::bus, *twin}, fmt::format("an earlier bus has the number {} too", grid.buses[*twin].number)};
  }
  return first_flaw(Table::bus, grid.buses, [](const Bus& bus) {
    return bus.vmin_pu > bus.vmax_pu && bus.vmax_pu != 0 && bus.type != BusType::isolated ? "VMIN is above VMAX" : "";
  });
}

Found flaw_in_ties(const Grid& grid) {
  std::set<TieId> ids;
  std::set<std::string_view> boundaries;
  const auto cause_of = [&](const HalfTie& tie, std::int32_t position) -> std::string {
    if (grid.equipment && !grid.equipment->ties[position].boundary.empty()) {
      if (tie.base_kv == 0) {
        return "a tie at a boundary needs its base_kv";
      }
      return boundaries.insert(grid.equipment->ties[position].boundary).second ? ""
                                                                               : "an earlier tie has that boundary too";
    }
    if (grid.equipment && grid.equipment->ties[position].agreed_kv != 0) {
      return "agreed_kv is for a tie at a boundary";
    }
    if (tie.id == TieId{} || tie.peer == CenterId{}) {
      return "a tie needs a boundary, or else its id and peer";
    }
    if (!tie.from_end && (tie.circuit.tap != 1 || tie.circuit.shift_deg != 0)) {
      return "TAP and SHIFT belong to the center at the tie's from end, and must be 0 here";
    }
    return ids.insert(tie.id).second ? "" : fmt::format("an earlier tie has the TIE_ID {} too", raw(tie.id));
  };
  if (Found flaw = first_flaw(Table::tie, grid.ties, cause_of)) {
    return flaw;
  }
  if (const auto twin = Numbering(grid, Table::branch).repeated()) {
    return Flaw{own_row(grid, Table::branch, *twin),
                fmt::format("BRANCH_ID {} names another branch or tie already", number_at(grid, Table::branch, *twin))};
  }
  return std::nullopt;
}

Found flaw_in_dc_lines(const Grid& grid) {
  return first_flaw(Table::dcline, grid.dc_terminals, [&](const DcTerminal& terminal, std::int32_t position) {
    return terminal.loss1 >= 1 ? "LOSS1 must be a share of PF, below 1" : dc_line_problem(grid, position).value_or("");
  });
}

Found flaw_in_numbers(const Grid& grid) {
  for (const TableSchema& table : schema()) {
    // Order matters among units, and the other tables follow them for simplicity.
    const bool must_rise =
        table.has_numbers() && table.table != Table::bus && table.table != Table::tie && table.table != Table::dcline;
    for (std::int32_t row = 1; must_rise && std::cmp_less(row, table.size(grid)); ++row) {
      if (const auto before = number_at(grid, table.table, row - 1); number_at(grid, table.table, row) <= before) {
        return Flaw{{table.table, row}, fmt::format("it follows number {}, but the numbers must rise", before)};
      }
    }
  }
  return std::nullopt;
}

Found flaw_in_names(const Grid& grid) {
  RowFinder finder(grid);
  for (const TableSchema& each : schema()) {
    const Table table = each.table;
    const NameList& names = grid.names->identifiers[raw(table)];
    for (const auto& [earlier, later] : names.repeats()) {
      if (number_at(grid, table, earlier) != number_at(grid, table, later)) {
        return Flaw{{table, later}, fmt::format("number {} has that name too", number_at(grid, table, earlier))};
      }
    }
    const Table space = table == Table::tie ? Table::branch : table;
    for (std::int32_t row = 0; !names.empty() && std::cmp_less(row, each.size(grid)); ++row) {
      const auto number = parse_whole_number(names[row]);
      if (number && *number != number_at(grid, table, row) && finder.by_number(space, *number) &&
          is_plain_number(names[row])) {
        return Flaw{{table, row}, "its name is the number of another row; give each such row its name as its number"};
      }
      if (table == Table::tie && !names[row].empty() && grid.names->identifiers[raw(Table::branch)].find(names[row])) {
        return Flaw{{table, row}, "a branch has that name too"};
      }
    }
  }
  return std::nullopt;
}

Found flaw_in_switches(const Grid& grid) {
  return first_flaw(Table::switchgear, grid.equipment->switches, [&](const Switch& each) {
    const Bus& from = grid.buses[each.from];
    const Bus& to = grid.buses[each.to];
    return from.base_kv != to.base_kv ? "its ends differ in base_kv"
           : from.area != to.area     ? "its ends are in two areas"
                                      : "";
  });
}

Found flaw_in_stand_ins(const Grid& grid) {
  return first_flaw(Table::gen, grid.equipment->units, [&](const UnitControl& unit, std::int32_t position) {
    const auto is_its_end = [&](const DcTerminal& terminal) {
      return terminal.element == unit.dc_line && terminal.bus == grid.generators[position].bus;
    };
    return unit.dc_line == 0 || std::ranges::any_of(grid.dc_terminals, is_its_end)
               ? ""
               : "its dc_line is not the number of a DC line that ends at its bus";
  });
}

Found flaw_in_limits(const Grid& grid) {
  return first_flaw(Table::limit, grid.limits, [&](const FlowLimit& limit) {
    if (const auto tie = limit.branch - std::ssize(grid.branches); limit.at_to_end && tie >= 0) {
      if (!grid.equipment || grid.equipment->ties[tie].boundary.empty()) {
        return "a center judges a tie at its own bus, which is the end 'from'";
      }
      return limit.unit == FlowUnit::ampere && grid.ties[tie].base_kv == 0
                 ? "a limit in amperes needs the base_kv of its tie"
                 : "";
    }
    return limit.unit == FlowUnit::ampere && grid.buses[bus_at_end(grid, limit.branch, limit.at_to_end)].base_kv == 0
               ? "a limit in amperes needs the base_kv of its bus"
               : "";
  });
}

template <typename Row>
Found repeated_step(Table table, const std::vector<Row>& rows, const auto& key_of) {
  std::vector<std::pair<decltype(key_of(rows.front())), std::int32_t>> keys;
  keys.reserve(rows.size());
  for (const Row& row : rows) {
    keys.emplace_back(key_of(row), static_cast<std::int32_t>(keys.size()));
  }
  std::ranges::sort(keys);
  const auto twin = std::ranges::adjacent_find(keys, {}, [](const auto& key) { return key.first; });
  return twin == keys.end() ? Found() : Flaw{{table, std::next(twin)->second}, "an earlier row states the same point"};
}

Found flaw_in_tables_of_steps(const Grid& grid) {
  const Equipment& equipment = *grid.equipment;
  for (Found flaw : {repeated_step(Table::tap_step, equipment.tap_steps,
                                   [](const TapStep& step) { return std::pair(step.tap, step.position); }),
                     repeated_step(Table::shunt_step, equipment.shunt_steps,
                                   [](const ShuntStep& step) { return std::pair(step.shunt, step.position); }),
                     repeated_step(Table::curve, equipment.curves,
                                   [](const CurvePoint& point) { return std::pair(point.generator, point.p_mw); }),
                     first_flaw(Table::tap_step, equipment.tap_steps, [&](const TapStep& step) {
                       const bool is_neutral = step.ratio == 1 && step.shift_deg == 0;
                       return !is_neutral && belongs_to_peer(grid, Field::branch_tap, equipment.taps[step.tap].branch)
                                  ? "a tie's ratio and shift belong to the center at its from end"
                                  : "";
                     })}) {
    if (flaw) {
      return flaw;
    }
  }
  return std::nullopt;
}

Found flaw_in_actions(const Grid& grid) {
  RowFinder finder(grid);
  return first_flaw(Table::action, grid.equipment->actions,
                    [&](const Action& action) { return flaw_of(action, grid, finder); });
}

Found flaw_in_schemes(const Grid& grid) {
  std::vector<bool> has_action(grid.equipment->schemes.size());
  for (const Action& action : grid.equipment->actions) {
    has_action[action.scheme] = true;
  }
  return first_flaw(Table::scheme, grid.equipment->schemes, [&](const Scheme& scheme, std::int32_t position) {
    return has_action[position] ? flaw_of(scheme, grid) : "it has no action";
  });
}

/// Position 0 of a shunt needs no row.
template <typename Device, typename Step>
Found missing_step(Table table, const std::vector<Device>& devices, const std::vector<Step>& steps,
                   std::int32_t Step::* device) {
  std::vector<bool> has_step(devices.size());
  for (const Step& step : steps) {
    has_step[step.*device] = has_step[step.*device] || step.position == devices[step.*device].position;
  }
  return first_flaw(table, devices, [&](const Device& each, std::int32_t position) {
    return has_step[position] || (table == Table::shunt && each.position == 0)
               ? ""
               : fmt::format("the table of its steps has no position {}", each.position);
  });
}

Found shared_slope(const Grid& merged) {
  const std::optional<std::int32_t> unit = find_shared_slope(merged);
  return unit ? Flaw{{Table::gen, *unit},
                     "it has a slope, so it must regulate alone, but another unit regulates its bus or stands at it"}
              : Found();
}

Found contradiction_in(const Grid& grid, Physics physics) {
  const std::optional<Contradiction> found = find_contradiction(grid, physics);
  return found ? Flaw{{found->table, found->position}, std::string(found->cause), true} : Found();
}

}  // namespace

std::optional<Flaw> find_flaw(const Grid& grid, Physics physics) {
  std::vector rules = {flaw_in_buses, flaw_in_ties, flaw_in_dc_lines};
  if (grid.equipment) {
    rules.insert(rules.begin(), flaw_in_numbers);
    rules.insert(rules.end(), {flaw_in_names, flaw_in_switches, flaw_in_stand_ins, flaw_in_limits,
                               flaw_in_tables_of_steps, flaw_in_actions, flaw_in_schemes});
  }
  for (const auto rule : rules) {
    if (Found flaw = rule(grid)) {
      return flaw;
    }
  }
  return grid.equipment ? find_flaw_in_state(with_readings(grid, {}), physics) : contradiction_in(grid, physics);
}

std::optional<Flaw> find_flaw_in_state(const Grid& stated, Physics physics) {
  if (!stated.equipment) {
    return contradiction_in(stated, physics);
  }
  const Equipment& equipment = *stated.equipment;
  if (Found flaw = first_flaw(Table::tie, equipment.ties, [](const TieDetail& tie) {
        return tie.pmin_mw > tie.pmax_mw ? "pmin_mw is above pmax_mw" : "";
      })) {
    return flaw;
  }
  const Grid merged = bus_branch_grid(stated, topology_of(stated, physics.rules), physics.rules);
  for (Found flaw : {missing_step(Table::tap, equipment.taps, equipment.tap_steps, &TapStep::tap),
                     missing_step(Table::shunt, equipment.shunts, equipment.shunt_steps, &ShuntStep::shunt),
                     shared_slope(merged), contradiction_in(merged, physics)}) {
    if (flaw) {
      return flaw;
    }
  }
  return std::nullopt;
}

std::string describe(const Flaw& flaw, const Grid& grid) {
  const auto& [table, position] = flaw.row;
  return schema_of(table).has_numbers()
             ? fmt::format("{}{} {}", designation(grid, table, position), flaw.is_of_value ? "'s" : ":", flaw.cause)
             : flaw.cause;
}

}  // namespace tieline::grid
