#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "proto/results.pb.h"
#include "solver/continuation/linearisation.hpp"
#include "solver/continuation/owner_view.hpp"
#include "solver/island.hpp"

namespace tieline::solver {

/// What the last solution tells an owner in an advisory study, where the stand-in of an absent center cannot.
struct Recollection {
  /// How an outage split this area.
  struct Split {
    std::size_t dark_buses = 0;
    double most_lost_mw = 0;         ///< With more load at those buses now, they may outweigh the part that survived.
    bool has_same_readings = false;  ///< Then the buses that went dark are sure to be within that bound.
  };
  struct Outage {
    using Units = std::map<std::uint32_t, std::vector<center::OutageFindings::LargestUnit>>;  ///< By island.

    std::optional<Split> split;
    Units largest_units;
    Units settled_units;     ///< If its last round held a survey too.
    bool collapsed = false;  ///< In either stage.
  };

  std::set<CenterId> absent;
  std::map<OutageKey, Outage> outages;
};

/// An absent center newly takes the whole slack, and its equivalent does not tell over which of its ties.
bool guesses_slack_ties(const OwnerView& view, const Island& main, const std::set<CenterId>& absent);

/// Whether a collapse may be the stand-ins' own. Each is right only near the base case, so it must have no part in the
/// nose. `last` is the last state that held, if known.
bool may_be_invented(const OwnerView& view, const Island& main, const Linearisation* last,
                     const std::set<CenterId>& absent);

}  // namespace tieline::solver
