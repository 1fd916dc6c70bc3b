#pragma once

#include <functional>

#include "base/federation.hpp"

namespace tieline::ledger {

/// At a start all ask all, so a large federation takes this many times as long over it, or it would never finish.
constexpr int crowd_of(std::size_t replicas) {
  return 1 + static_cast<int>(replicas / 64);
}

/// True if `counts` holds for a majority of the replicas in each of a majority of the centers.
bool is_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& counts);

/// What a cold start has heard from one replica.
enum class Heard {
  nothing_yet,
  nothing_for_the_grace,
  answer,
  overridden_answer,  ///< Its operator accepts the loss of what only its absent siblings know.
};

/// True if phase 1 of a cold ballot has heard enough.
///
/// An old disk looks like any other, so a majority of a center's answers proves nothing: only all of them together do.
/// Every quorum has a majority in one of any half of the centers, so it takes every replica of half of them. The rest
/// add nothing to that proof. They are a margin against a center that has lost most of its disks, so during the grace
/// three quarters are waited for.
bool is_cold_quorum(const Membership& membership, const std::function<Heard(ReplicaId)>& heard);

}  // namespace tieline::ledger
