#pragma once

#include <cstdint>
#include <map>

#include "round/federation.hpp"

namespace tieline::round::testing {

enum class Stray {
  foreign,      ///< Of another federation with the same shape.
  passed_over,  ///< Of this one, from a history that it has since left.
};

using Disks = std::map<ReplicaId, simulation::SimulatedDisk::Image>;

/// Every replica's disk after snapshots 1 to `snapshots` were published and read, with submissions that
/// Federation::submit does not repeat by default. Passed-over ones share the beginning of `Federation(seed, shape)`.
Disks stray_disks(Stray stray, std::uint64_t seed, const Federation::Shape& shape, int snapshots);

/// Has a new federation decide a slot otherwise than the passed-over disks have it.
void leave_the_common_history(Federation& federation);

/// Expects the center's read position to be the slot of the newest solution.
void expect_read_position(Federation& federation, ReplicaId at);

}  // namespace tieline::round::testing
