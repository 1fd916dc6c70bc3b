#pragma once

#include <optional>
#include <span>
#include <vector>

#include "api/json_writer.hpp"
#include "grid/model/names.hpp"
#include "grid/model/topology.hpp"
#include "solver/results/true_buses.hpp"

namespace tieline::api {

/// Puts a report, which is of the solver's buses and branches, into the terms of its owner's model.
class EquipmentNames {
 public:
  /// The model must outlive it.
  EquipmentNames(const solver::AreaSolver& solver, const grid::Snapshot& readings, JsonWriter& json);

  /// The nodes that results list.
  [[nodiscard]] std::vector<grid::BusIndex> shown_nodes() const;
  /// A node's position in the report's buses.
  [[nodiscard]] grid::BusIndex bus_of(grid::BusIndex node) const { return topology_ ? topology_->bus_of[node] : node; }
  /// Nothing for what the topology step has added.
  std::optional<std::int32_t> position_of(grid::Table table, std::int64_t number) {
    return finder_.by_number(table, number);
  }
  /// In Table::branch.
  [[nodiscard]] std::int32_t position_of(TieId tie) const;

  // These write fields of the object at hand, and leave out what the model does not have.
  void write_name(grid::Table table, std::optional<std::int32_t> position);
  /// With its voltage level and substation.
  void write_node(grid::BusIndex node);
  /// With its ends, which are null at a neighbour.
  void write_branch(std::int32_t position);
  /// All but its outage.
  void write_violation(const solver::ViolationReport& violation);

 private:
  void write_limit(const solver::PassedLimit& limit, std::int32_t branch);
  void write_text(std::string_view field, std::string_view text);
  [[nodiscard]] bool is_reversed(std::int32_t branch) const;

  const grid::Grid& model_;
  JsonWriter& json_;
  grid::RowFinder finder_;
  std::optional<grid::Topology> topology_;  ///< Of a named model.
};

std::string_view unit_name(grid::FlowUnit unit);

}  // namespace tieline::api
