#pragma once

#include <map>
#include <set>

#include "round/snapshot_round.hpp"

namespace tieline::round {

/// Ticks a replica's undecided snapshots. All that cannot be solved now share one budget of ticks, requests and
/// inquiries, so that a stray feed or a backlog takes little from the snapshot in hand.
class Upkeep {
 public:
  using Undecided = std::map<SnapshotId, SnapshotRound>;

  explicit Upkeep(Site& site) : site_(site) {}

  void tick(Undecided& rounds);

 private:
  /// The few that lack the fewest announcements, and so may ask for them.
  [[nodiscard]] static std::set<SnapshotId> most_promising(const Undecided& rounds);
  [[nodiscard]] std::optional<std::int64_t> place_for_backlog(const Undecided& rounds) const;

  Site& site_;
  std::set<SnapshotId> asking_;
  Instant all_ticked_at_ = Instant::min();
};

}  // namespace tieline::round
