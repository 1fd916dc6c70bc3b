#pragma once

#include <chrono>
#include <map>
#include <set>
#include <vector>

#include "base/federation.hpp"
#include "proto/outcome.pb.h"
#include "proto/round.pb.h"

namespace tieline::round {

using TimeoutReports = std::map<ReplicaId, peer::TimeoutReport>;

/// A replica that started, and heard of the snapshot, only after the first center's deadline bears no witness.
void discount_latecomers(TimeoutReports& timeout_reports, const Membership& membership,
                         std::chrono::milliseconds deadline);

/// The missing centers and the reason, `unreachable` or `late`.
///
/// No center is called unreachable if a majority of its replicas say that they ran and heard a quorum at the deadline.
///
/// Otherwise a center is missing if most of the other centers that bear witness say so, or if a majority of its own
/// replicas testify and admit to having no submission or no working storage. A center that was on the smaller side of a
/// cut, or paused, blames nobody. With no witness at all, it is missing if most had lost it before their pause.
peer::Incomplete blame(const TimeoutReports& timeout_reports, const Membership& membership);

/// Some center is accused, does not testify, and may yet: one of its replicas says that it was in touch, or its
/// accusers are not sure that it was away and still is.
bool is_in_doubt(const TimeoutReports& timeout_reports, const Membership& membership);

/// The centers that no number of accusations makes unreachable: a majority of each says that it was in touch.
/// If some replica was starved of CPU, a silence that has ended may have been a wait in its queue. Then so are all that
/// have answered, and are not gone again.
std::set<CenterId> cleared(const TimeoutReports& timeout_reports, const Membership& membership);

/// The centers of which no majority testifies.
std::vector<CenterId> silent_centers(const TimeoutReports& timeout_reports, const Membership& membership);

/// The centers that do not testify, and that most others cannot reach any more.
std::vector<CenterId> gone_since(const TimeoutReports& timeout_reports, const Membership& membership);

/// Adds to a `late` refusal the first stage that was unfinished, and whose: the centers that had not submitted, had not
/// answered in the base case, had outages of their own left, or had not sealed. If all who knew that have restarted
/// since, the centers that did not run through the deadline are missing.
void name_unfinished(const TimeoutReports& timeout_reports, const Membership& membership, peer::Incomplete& incomplete);

}  // namespace tieline::round
