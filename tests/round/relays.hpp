#pragma once

// A federation whose equivalents are large enough to go down a tree.

#include "round/federation.hpp"

namespace tieline::round::testing {

inline Federation::Shape many_ties() {
  return {.centers = 8, .buses = 2400, .outages = 16, .ties_per_center = 70};
}

inline bool asks_a_relay(ReplicaId /*from*/, ReplicaId to, const peer::RoundMessage& sent) {
  return sent.request().has_equivalent() && CenterId{sent.request().equivalent().center()} != to.center;
}

}  // namespace tieline::round::testing
