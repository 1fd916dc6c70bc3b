#include "messaging/congestion.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::messaging {
namespace {

/// The worst of it comes as the outages begin, so the next snapshot must still know.
constexpr int deadlines_remembered = 2;
constexpr int centers_that_stand_for_all = 3;

}  // namespace

// Among few centers, few connections share a link, and the pace of each replica's uplink keeps it from overflowing.
bool Congestion::may_reach(CenterId center) const {
  return context_.has_many_centers() && context_.peers.reaches_far() && center != context_.self.center;
}

void Congestion::note_late_reply(ReplicaId replica) {
  if (!may_reach(replica.center)) {
    return;
  }
  const Instant now = context_.runtime.now();
  const Instant until = now + deadlines_remembered * context_.deadline;
  late_until_[replica] = until;
  const auto was_late = [&](ReplicaId each) { return late_until_.contains(each) && now < late_until_.at(each); };
  if (std::ranges::count_if(context_.membership.replicas_of(replica.center), was_late) <
      context_.membership.at(replica.center).majority()) {
    return;
  }
  congested_until_[replica.center] = until;
  if (std::ranges::count_if(congested_until_ | std::views::values, [&](Instant end) { return now < end; }) >=
      centers_that_stand_for_all) {
    all_congested_until_ = until;
  }
}

bool Congestion::reaches(CenterId center) const {
  const Instant now = context_.runtime.now();
  const auto found = congested_until_.find(center);
  return may_reach(center) && (now < all_congested_until_ || (found != congested_until_.end() && now < found->second));
}

bool Congestion::is_ruled_out(CenterId center) const {
  return has_seen_load_ ? !reaches(center) : !may_reach(center);
}

}  // namespace tieline::messaging
