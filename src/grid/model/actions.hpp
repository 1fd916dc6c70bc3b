#pragma once

// What the actions of remedial action schemes refer to.

#include <optional>
#include <string>
#include <vector>

#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

struct ResolvedAction {
  std::int32_t scheme = 0;
  Field field{};
  std::int32_t row = 0;  ///< In the field's table.
  Operation operation{};
  double value = 0;
  bool past_limits = false;

  [[nodiscard]] double applied_to(double present) const {
    return operation == Operation::add ? present + value : operation == Operation::scale ? present * value : value;
  }
  [[nodiscard]] bool closes() const {
    return value > 0 && (field == Field::branch_status || field == Field::switch_status);
  }
  /// It takes a branch, a switch or a unit out, as an outage does.
  [[nodiscard]] bool trips() const {
    return value <= 0 && (field == Field::branch_status || field == Field::switch_status || field == Field::gen_status);
  }
};

/// Empty for an action that a scheme can take.
std::string flaw_of(const Action& action, const Grid& model, RowFinder& finder);
std::string flaw_of(const Scheme& scheme, const Grid& model);

/// Those of a model without flaws, in order of scheme.
std::vector<ResolvedAction> resolved_actions(const Grid& model);

/// By scheme: a node of each element that it watches or works.
using NodesOfSchemes = std::vector<std::vector<BusIndex>>;
NodesOfSchemes nodes_of_schemes(const Grid& model);
/// One that any of an outage's further elements is connected to.
BusIndex node_of(const Grid& model, TableRow element, const NodesOfSchemes& schemes);

}  // namespace tieline::grid
