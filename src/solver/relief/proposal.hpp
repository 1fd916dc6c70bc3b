#pragma once

// The moves that would cure a violation if the network were linear about one solved point.
//
// The program has the balance, the relieved element's limits and, as forecasts show that they would be passed, other
// limits of the area. Each such row takes one transposed solve. Every limit can be passed at a price, so there is
// always a solution: the relieved one for much more than any useful move costs, and the others for much more again.

#include <optional>
#include <vector>

#include "solver/relief/constants.hpp"
#include "solver/relief/controls.hpp"

namespace tieline::solver {

inline const relief::Margins& margins_of(const Limit::Name& name) {
  return name.first == center::VIOLATION_KIND_FLOW ? relief::flow_margins : relief::voltage_margins;
}

/// A control that a plan may move, or a part of its room. Moves are in pu, and count from the study's own value.
struct Lever {
  Control control;
  double per_pu = 1;  ///< Of its field's unit.
  double least = 0;
  double most = 0;
  double cost = 1;
  /// The share of a move up, and of one down, that the relieved state sees.
  std::array<double, 2> yields{1, 1};
};

/// For a flow, the units that run in the base case. For a voltage, also the setpoints and shunts that it feels.
std::vector<Lever> levers_for(const Limit& relieved, const LinearIsland& island, const LinearIsland& base_case,
                              std::span<const Control> controls);

/// The fields of the controls that are no levers and no loads, and which would lessen the excess.
std::vector<grid::Field> unused_fields(const Limit& relieved, const LinearIsland& island,
                                       std::span<const Control> controls, std::span<const Lever> levers);

/// What a plan must keep to in one state.
struct PlanTerms {
  struct Kept {
    const Limit* limit = nullptr;
    double bound = 0;  ///< A little inside its own.
    bool is_relieved = false;
  };

  const LinearIsland* island = nullptr;  ///< It has joined the other areas.
  std::vector<Kept> kept;
  double reserve = 0;  ///< So much of the way to the relieved bounds is only for cheap moves.
};

struct ProposedMoves {
  std::vector<double> moves;   ///< By lever.
  double excess = 0;           ///< The forecast for the relieved element, as in Limit::excess.
  double cost_of_margins = 0;  ///< At most so much of that is owed to the other limits' margins.
  /// By state: the other limits that keep it from going further.
  std::vector<std::vector<Limit::Name>> obstacles;
};

/// The relieved state is first. Those are the states after the moves `from`, and the moves may cost up to `budget`.
std::optional<ProposedMoves> propose(std::span<const Lever> levers, std::span<const PlanTerms> states,
                                     std::span<const double> from, double budget);

}  // namespace tieline::solver
