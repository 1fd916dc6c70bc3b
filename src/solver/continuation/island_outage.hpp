#pragma once

#include "solver/continuation/method.hpp"
#include "solver/continuation/owner_view.hpp"
#include "solver/island.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

/// What some share of an outage does to an island.
struct IslandOutcome {
  Step step;              ///< Its one result, the answers used and the owner's detail.
  double share = 1;       ///< The one that was asked for or, after a collapse, that of the last state that held.
  CurvePoint last_point;  ///< A collapse's last state, unless another area has solved it alone.

  [[nodiscard]] const peer::OutageResult& result() const { return step.finished.outages(0); }
};

/// Solves `share` of one outage in one island, of which `main` survives. Short of 1, the areas keep a solution as the
/// last state that held.
///
/// The owner's area is evaluated in place, so questions go only to the others. `change` may be empty, and the owner may
/// have no energised bus here, as when it loses a DC line that ends in this island.
Task<IslandOutcome> solve_island_outage(Channel& channel, const OwnerView& view, OutageKey key, const Change& change,
                                        Island main, double share, Handover handover);

}  // namespace tieline::solver
