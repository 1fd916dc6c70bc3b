#include "grid/model/actions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "grid/model/fields.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

constexpr std::array workable_fields{Field::gen_pg,         Field::gen_qg,        Field::gen_status,
                                     Field::load_p,         Field::load_q,        Field::load_status,
                                     Field::branch_status,  Field::switch_status, Field::shunt_status,
                                     Field::shunt_position, Field::tap_position};

bool has_position(const Equipment& equipment, Field field, std::int32_t row, double position) {
  if (field == Field::tap_position) {
    return std::ranges::any_of(equipment.tap_steps,
                               [&](const TapStep& step) { return step.tap == row && step.position == position; });
  }
  return position == 0 || std::ranges::any_of(equipment.shunt_steps, [&](const ShuntStep& step) {
           return step.shunt == row && step.position == position;
         });
}

BusIndex node_worked(const Grid& model, const ResolvedAction& action) {
  const Table table = info(action.field).table;
  if (table == Table::branch || table == Table::tap) {
    return bus_at_end(model, table == Table::tap ? model.equipment->taps[action.row].branch : action.row, false);
  }
  return table == Table::gen ? model.generators[action.row].bus : node_of(model, {table, action.row});
}

}  // namespace

std::string flaw_of(const Action& action, const Grid& model, RowFinder& finder) {
  const std::optional<Table> table = table_named(action.table);
  const std::optional<Field> field = table ? field_named(*table, action.field) : std::nullopt;
  if (!table || !field) {
    return fmt::format("no snapshot has the field {} in a table {}", excerpt(action.field), excerpt(action.table));
  }
  const Range range = info(*field).range;
  if (const auto expected = expected_instead(action.value, range)) {
    return fmt::format("value is {}; it must be {}", action.value, *expected);
  }
  const std::optional<std::int32_t> row = finder.find(*table, action.element);
  if (!row) {
    return finder.why_not(*table, action.element, name(*table));
  }
  if (std::ranges::count(workable_fields, *field) == 0) {
    return fmt::format("a scheme cannot change the {} of a {}", info(*field).name, name(*table));
  }
  if (action.operation != Operation::set && range != Range::finite) {
    return "only a power can be added to or scaled";
  }
  if (action.operation == Operation::shed_fraction &&
      (*field != Field::load_p || action.value < 0 || action.value > 1)) {
    return "shed_fraction is only for a load's p, with a value from 0 to 1";
  }
  if (*field != Field::gen_pg && *field != Field::load_p) {
    if (action.operation >= Operation::share) {
      return "share, shed, receive and total are only for a unit's pg or a load's p";
    }
    if (action.past_limits) {
      return "past_limits is only for a unit's pg or a load's p";
    }
  }
  if (*table == Table::branch && *row >= std::ssize(model.branches)) {
    return fmt::format("{} is a tie, which no scheme can switch; an outage can take it",
                       designation(model, *table, *row));
  }
  if (range == Range::whole && !has_position(*model.equipment, *field, *row, action.value)) {
    return fmt::format("{} has no position {}", designation(model, *table, *row), action.value);
  }
  return "";
}

std::string flaw_of(const Scheme& scheme, const Grid& model) {
  if (scheme.watched_bus != no_row && scheme.watched_branch != no_row) {
    return "it watches both a bus and a branch";
  }
  if (scheme.has_trigger() != (std::isfinite(scheme.low) || std::isfinite(scheme.high))) {
    return "a trigger needs watched_bus or watched_branch, and also low or high";
  }
  if (scheme.at_to_end && scheme.watched_branch >= std::ssize(model.branches)) {
    return "a center watches a tie at its own bus, which is the end 'from'";
  }
  if (scheme.watched_branch != no_row && scheme.unit == FlowUnit::ampere &&
      model.buses[bus_at_end(model, scheme.watched_branch, scheme.at_to_end)].base_kv == 0) {
    return "a trigger in amperes needs the base_kv of its bus";
  }
  return scheme.low > scheme.high ? "low is above high" : "";
}

std::vector<ResolvedAction> resolved_actions(const Grid& model) {
  RowFinder finder(model);
  std::vector<ResolvedAction> resolved;
  resolved.reserve(model.equipment->actions.size());
  for (const Action& action : model.equipment->actions) {
    const Table table = table_named(action.table).value();
    resolved.push_back({action.scheme, field_named(table, action.field).value(),
                        finder.find(table, action.element).value(), action.operation, action.value,
                        action.past_limits});
  }
  std::ranges::stable_sort(resolved, {}, &ResolvedAction::scheme);
  return resolved;
}

BusIndex node_of(const Grid& model, TableRow element, const NodesOfSchemes& schemes) {
  return element.table == Table::scheme ? schemes[element.position].back() : node_of(model, element);
}

NodesOfSchemes nodes_of_schemes(const Grid& model) {
  if (!model.equipment) {
    return {};
  }
  NodesOfSchemes nodes;
  for (const Scheme& scheme : model.equipment->schemes) {
    std::vector<BusIndex>& own = nodes.emplace_back();
    if (scheme.watched_bus != no_row) {
      own.push_back(scheme.watched_bus);
    } else if (scheme.watched_branch != no_row) {
      own.push_back(bus_at_end(model, scheme.watched_branch, scheme.at_to_end));
    }
  }
  for (const ResolvedAction& action : resolved_actions(model)) {
    nodes[action.scheme].push_back(node_worked(model, action));
    if (action.field == Field::branch_status) {
      nodes[action.scheme].push_back(bus_at_end(model, action.row, true));
    }
  }
  return nodes;
}

}  // namespace tieline::grid
