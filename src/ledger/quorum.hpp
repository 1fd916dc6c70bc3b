#pragma once

#include <functional>

#include "base/federation.hpp"

namespace tieline::ledger {

/// True if `counts` holds for a majority of the replicas in each of a majority of the centers.
bool is_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& counts);

/// What a cold start has heard from one replica.
enum class Witness {
  awaited,     ///< Nothing yet.
  silent,      ///< Nothing for the whole grace period.
  empty_disk,  ///< An answer from a disk that has never served.
  used_disk,
};

/// True if phase 1 of a cold ballot has heard enough.
///
/// An old disk looks like any other, so a majority of a center's answers proves nothing. It takes every replica of
/// three quarters of the centers. Failing that, once every other replica is silent, it takes a majority of the centers,
/// each with all its replicas or with a majority of used disks.
bool is_cold_quorum(const Membership& membership, const std::function<Witness(ReplicaId)>& witness);

}  // namespace tieline::ledger
