#pragma once

// What keeps snapshots, and attempts at one snapshot, apart.

#include <map>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "messaging/stamped.hpp"
#include "proto/intra_center.pb.h"

namespace tieline::round {

using messaging::Asked;
using messaging::Duty;
using messaging::Received;
using messaging::Result;
using messaging::same;

using Announcements = std::map<CenterId, peer::Announcement>;

/// Of all that centers must agree on before they solve together.
std::string settings_digest(const Membership& membership, const Settings& settings);

/// The stamp of the base case: the snapshot and its pin, which covers every announcement.
peer::Stamp pin_stamp(SnapshotId snapshot, const Announcements& announcements);

/// `stamp` without its attempt and base.
peer::Stamp pin_stamp(const peer::Stamp& stamp);

/// Whether `left` names a base that replaces the one `right` names. Every replica moves to the best that it hears of.
bool better_base(const peer::Stamp& left, const peer::Stamp& right);

/// How many attempts have replaced one another, up to the one that `stamp` names.
std::uint64_t generation(const peer::Stamp& stamp);

/// The number of an attempt that follows the one that `stamp` names. Of two that follow the same one, that of the
/// replica with the higher rank prevails, since it took over last.
std::uint64_t next_attempt(const peer::Stamp& stamp, std::uint32_t rank);

/// All replicas in the order in which they take up a snapshot's duties. It differs from one snapshot to the next.
std::vector<ReplicaId> rendezvous_order(SnapshotId snapshot, const Membership& membership);

}  // namespace tieline::round
