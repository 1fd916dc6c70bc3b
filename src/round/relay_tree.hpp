#pragma once

// An equivalent grows with the square of its area's ties, so one center's link would carry most of the bytes while the
// others were idle. A large one therefore goes down a tree of centers.

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "proto/round.pb.h"
#include "solver/solver.hpp"

namespace tieline::round {

/// Fills in the base's `fan_outs`, given each center's number of ties.
void plan_relays(const solver::PerCenter<int>& ties, peer::Base& base);

/// Fills in the base's `distant`, given how long each center took to answer the combiner.
void note_the_distant(const solver::PerCenter<Duration>& latencies, peer::Base& base);

/// The center from which `receiver` fetches the equivalent of `author`.
CenterId source_of(CenterId author, CenterId receiver, const peer::Base& base, const Membership& membership);

}  // namespace tieline::round
