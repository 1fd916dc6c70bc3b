#pragma once

// What the searches of a base case and of a hard outage share.

#include <functional>
#include <limits>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// What bounds a solve beyond its own budgets.
struct Handover {
  Work most_work = continuation::outage_work;  ///< Of an outage in one island.
  SharedCancellation cancellation;
};

/// One island's equations, as their driver sees them.
struct IslandProblem {
  std::shared_ptr<const Parties> parties;
  /// At a share of 0. An outage has only the first kind of start.
  std::function<Position(peer::PathStart::Kind)> start;
  Handover handover;
  bool has_last_solution = false;  ///< Of a base case: that start is not just the model's.

  /// Comes before a start from no load, if that needs an exchange.
  std::function<Task<bool>(Channel&)> prepare_no_load;
};

inline constexpr Tolerance outage_tolerance{continuation::outage_tie_tolerance_pu, continuation::last_boundary_step};
/// For a state that is only the start of another path.
inline constexpr Tolerance rough_tolerance{std::numeric_limits<double>::infinity(), 1e-3};

/// Limits can allow several roots. One with headroom comes first, then a sound one, then the one whose
/// voltages are most ordinary. At 1 or more, it leaves nothing to be desired.
double rank_of(const Candidate& candidate);

/// A solution is concluded. A refusal names in `suspects` the areas whose data led to it.
Task<Candidate> solve_base_case(Channel& channel, const IslandProblem& problem);

/// For an island that lies within one area, which then conducts itself. The other areas only note that they are dark.
Task<PerCenter<peer::Answer>> leave_to_one_area(Channel& channel, const PerCenter<peer::Scope>& scopes, OutageKey key);

}  // namespace tieline::solver
