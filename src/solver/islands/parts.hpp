#pragma once

// Joins the areas' pieces, by their ties, into parts of the interconnection.

#include <optional>
#include <vector>

#include "solver/island.hpp"
#include "solver/islands/survey.hpp"

namespace tieline::solver {

struct Part {
  PieceNames pieces;
  TieSet ties;
  bool has_unit = false;

  [[nodiscard]] bool holds(CenterId center, std::uint32_t piece) const;
};

/// Calls `visit(center, half)` for the closed halves of the part's pieces.
void for_each_half(const Part& part, const PerCenter<peer::Outline>& outlines, const auto& visit) {
  for (const auto& [center, pieces] : part.pieces) {
    for (const peer::Half& half : outlines.at(center).halves()) {
      if (half.breaker() == peer::Half::CLOSED && part.holds(center, half.piece())) {
        visit(center, half);
      }
    }
  }
}

/// Of the pieces with a closed half. The ties in `dead` are open at both ends.
std::vector<Part> parts_of(const PerCenter<peer::Outline>& outlines, const TieSet& dead);

/// The position of the main one among `parts`, which all have a running unit.
Task<std::size_t> main_part(Survey& survey, const std::vector<Part>& parts);

/// Gives every area of `outlines` its scope in `part`. `largest` is the center with its largest unit, if that is known.
Task<Island> scope_out(Survey& survey, const Part& part, const PerCenter<peer::Outline>& outlines, Physics physics,
                       std::optional<CenterId> largest);

}  // namespace tieline::solver
