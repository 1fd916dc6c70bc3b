#pragma once

// What a center's branches, buses and outages are called: by programs, and by its staff.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::center {
class InheritedIds;
}

namespace tieline::api {

enum class ConstraintId : std::uint64_t {};

struct ElementIds {
  /// An ID that is not inherited is made from its element's name. Without one, a bus has its number, a tie its public
  /// ID, and a branch its ends and its place among those with the same.
  ElementIds(const grid::Grid& model, const center::InheritedIds& inherited);

  [[nodiscard]] ConstraintId at(grid::TableRow row) const {
    return (row.table == grid::Table::bus ? buses : branches)[row.position];
  }

  std::vector<ConstraintId> buses;
  std::vector<ConstraintId> branches;  ///< With the ties.
};

/// Each element gets the ID of its counterpart in the `earlier` model, or else one that no element had there. `salt`
/// names the model.
center::InheritedIds inherit_ids(const grid::Grid& earlier, const ElementIds& earlier_ids, const grid::Grid& model,
                                 std::string_view salt);

std::string id_text(ConstraintId id);
/// Nothing for text that `id_text` cannot have written.
std::optional<ConstraintId> parse_constraint_id(std::string_view text);

/// Its label, and its identifier if people can read that and it says more. Namesakes are told apart by their numbers.
std::string title_of(const grid::Grid& model, grid::TableRow row);
/// A branch's ends, or a bus's substation. It may be empty.
std::string place_of(const grid::Grid& model, grid::TableRow row);
/// The higher of a branch's. 0 if the model has none.
double kv_of(const grid::Grid& model, grid::TableRow row);
/// The titles of what it takes, or its ID if those say no more.
std::string title_of(const grid::Grid& model, const grid::Outage& outage);

}  // namespace tieline::api
