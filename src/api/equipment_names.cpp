#include "api/equipment_names.hpp"

#include <algorithm>

#include "grid/model/equipment.hpp"

namespace tieline::api {

using grid::Table;

EquipmentNames::EquipmentNames(const solver::AreaSolver& solver, const grid::Snapshot& readings, JsonWriter& json)
    : model_(solver.model().grid), json_(json), finder_(model_) {
  if (model_.equipment) {
    topology_ = grid::topology_of(model_, readings);
  }
}

std::vector<grid::BusIndex> EquipmentNames::shown_nodes() const {
  std::vector<grid::BusIndex> nodes;
  nodes.reserve(model_.buses.size());
  for (grid::BusIndex node = 0; node < std::ssize(model_.buses); ++node) {
    if (!model_.buses[node].hidden) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::int32_t EquipmentNames::position_of(TieId tie) const {
  const auto place = std::ranges::find(model_.ties, tie, &grid::HalfTie::id) - model_.ties.begin();
  return static_cast<std::int32_t>(std::ssize(model_.branches) + place);
}

void EquipmentNames::write_text(std::string_view field, std::string_view text) {
  if (!text.empty()) {
    json_.field(field, text);
  }
}

void EquipmentNames::write_name(Table table, std::optional<std::int32_t> position) {
  if (model_.names && position) {
    write_text("name", grid::name_at(model_, table, *position));
    write_text("label", grid::label_at(model_, table, *position));
  }
}

void EquipmentNames::write_node(grid::BusIndex node) {
  write_name(Table::bus, node);
  const std::int32_t level = model_.equipment ? model_.equipment->nodes[node].voltage_level : grid::no_row;
  if (level == grid::no_row) {
    return;
  }
  const auto write_group = [&](std::string_view field, Table table, std::int32_t position) {
    const std::string_view label = grid::label_at(model_, table, position);
    write_text(field, label.empty() ? grid::name_at(model_, table, position) : label);
  };
  write_group("voltage_level", Table::voltage_level, level);
  if (const std::int32_t substation = model_.equipment->voltage_levels[level].substation; substation != grid::no_row) {
    write_group("substation", Table::substation, substation);
  }
}

bool EquipmentNames::is_reversed(std::int32_t branch) const {
  return branch >= std::ssize(model_.branches) && !model_.ties[branch - model_.branches.size()].from_end;
}

void EquipmentNames::write_branch(std::int32_t position) {
  write_name(Table::branch, position);
  const std::ptrdiff_t tie = position - std::ssize(model_.branches);
  for (const bool at_to_end : {false, true}) {
    const bool is_here = tie < 0 || at_to_end == is_reversed(position);
    const grid::BusIndex node = grid::bus_at_end(model_, position, at_to_end);
    json_.field(at_to_end ? "to_bus" : "from_bus", is_here ? std::optional(model_.buses[node].number) : std::nullopt);
    write_text(at_to_end ? "to_name" : "from_name", is_here ? grid::name_at(model_, Table::bus, node) : "");
  }
  if (model_.equipment) {
    const std::int32_t transformer =
        tie < 0 ? model_.equipment->branches[position].transformer : model_.equipment->ties[tie].transformer;
    write_text("transformer",
               transformer == grid::no_row ? "" : grid::name_at(model_, Table::transformer, transformer));
    write_text("boundary", tie < 0 ? std::string_view() : model_.equipment->ties[tie].boundary);
  }
}

void EquipmentNames::write_limit(const solver::PassedLimit& limit, std::int32_t branch) {
  json_.field("end", limit.at_to_end != is_reversed(branch) ? "to" : "from")
      .field("limit_element", limit.element)
      .field("limit_duration_s", limit.duration_s)
      .field("allowed_s", limit.allowed_s);
  const std::int32_t position = position_of(Table::limit, limit.element).value();
  write_text("limit_name", grid::name_at(model_, Table::limit, position));
  write_text("limit_label", grid::label_at(model_, Table::limit, position));
}

void EquipmentNames::write_violation(const solver::ViolationReport& violation) {
  const bool is_flow = violation.kind == center::VIOLATION_KIND_FLOW;
  json_.field("kind", is_flow ? "flow" : "voltage").field("element", violation.element);
  const std::int32_t position = position_of(is_flow ? Table::branch : Table::bus, violation.element).value();
  is_flow ? write_branch(position) : write_node(position);
  json_.field("value", violation.value)
      .field("base_value", violation.base_value)
      .field("limit", violation.limit)
      .field("unit", !is_flow           ? "pu"
                     : violation.passed ? unit_name(violation.passed->unit)
                                        : "MVA")
      .field("standing", violation.standing);
  if (violation.passed) {
    write_limit(*violation.passed, position);
  }
}

std::string_view unit_name(grid::FlowUnit unit) {
  return unit == grid::FlowUnit::ampere ? "A" : unit == grid::FlowUnit::mw ? "MW" : "MVA";
}

}  // namespace tieline::api
