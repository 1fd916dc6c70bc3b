#pragma once

#include <optional>
#include <span>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// Some of a model's buses, and all that stands at or between them, as rising positions in the model's vectors.
struct Selection {
  using Positions = std::vector<std::int32_t>;

  Positions buses;
  Positions generators;
  Positions branches;
  Positions ties;
  Positions dc_terminals;
  Positions outages;  ///< Those with an element among the others.
};

/// One selection for each of `count` groups. A bus of group -1 is in none.
std::vector<Selection> select(const Model& model, std::span<const int> group_of_bus, std::size_t count);

/// Where a position of the whole model stands in a selection.
std::optional<std::int32_t> place_in(const Selection::Positions& selected, std::int32_t position);

Grid part_of(const Grid& grid, const Selection& selection);
/// Each outage keeps only its selected elements.
Model part_of(const Model& model, const Selection& selection);

}  // namespace tieline::grid
