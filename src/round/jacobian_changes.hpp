#pragma once

// Most bytes of a base case, and of the hardest outages, are whole Jacobians that differ little from their area's last
// equivalent, which the asker holds. Between distant centers they travel as their changes from it, and arrive to the
// bit.

#include <memory>

#include "proto/round.pb.h"
#include "round/solve_host.hpp"

namespace tieline::round {

using KnownEquivalent = std::shared_ptr<const peer::Equivalent>;

/// The asker's side. Names in `request` the equivalent of `center` that it gives, which may be null.
KnownEquivalent name_known_equivalent(const SolveHost& host, CenterId center, peer::Request& request);
/// The answerer's side. Null unless the request names its own last one.
KnownEquivalent equivalent_named_in(const peer::Request& request, const SolveHost& host);

bool has_changed_jacobians(const peer::Answer& answer);
/// These two are for computing threads.
void shorten_jacobians(const KnownEquivalent& known, peer::Answer& answer);
void restore_jacobians(const KnownEquivalent& known, peer::Answer& answer);

/// Leaves what both forms have in common.
void keep_only_ids_of_jacobians(peer::Answer& answer);

}  // namespace tieline::round
