#pragma once

// The derivatives of one center's flow or voltage by the controls of any center.

#include <optional>
#include <vector>

#include "solver/relief/controls.hpp"
#include "solver/results/relief_report.hpp"

namespace tieline::solver {

/// Those of one island among the other centers' tangents.
std::vector<const peer::Tangent*> tangents_in(const PerCenter<peer::Tangents>& others, std::uint32_t island,
                                              bool of_base_case);

/// The transposed solve, at the center that has the element. Nothing if the state has no solution or lacks it.
std::optional<peer::Multipliers> find_multipliers(const SolvedArea& area, const center::ReliefOrder& order,
                                                  const PerCenter<peer::Tangents>& others);
/// Only those of the halves in that outline, and without the `state`.
peer::Multipliers multipliers_for(const peer::Multipliers& all, const peer::Outline& outline);

struct Factors {
  struct OfControl {
    Control control;
    double factor = 0;
  };

  std::optional<RelievedValue> relieved;  ///< At the center that has the element.
  std::vector<OfControl> controls;        ///< The most useful first.
  std::vector<double> ties;               ///< By the area's half ties: of a MW that is injected at the X-node.
};

/// `order` is null at any other center.
Factors factors_of(const SolvedArea& area, const peer::Multipliers& multipliers, const center::ReliefOrder* order);

}  // namespace tieline::solver
