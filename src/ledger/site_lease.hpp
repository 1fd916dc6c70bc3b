#pragma once

#include <map>
#include <set>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Keeps two sites from both serving as one center.
///
/// A center's backup site can have the ledger oust the other replicas. Those may be cut off, and would still be a
/// majority. So they count each other only while they hold a lease, and their successors count only once the last lease
/// has run out. A lease is given by the whole backup site, which starts that wait only after it has learnt of the
/// takeover. Or it is given by a quorum, of which one has accepted any takeover that is decided.
class SiteLease {
 public:
  explicit SiteLease(const Context& context) : context_(context) {}

  /// `enrolled` says that this replica has forgotten no vote.
  void hear(ReplicaId from, const peer::LedgerMessage& message, bool enrolled);
  void tick(bool enrolled);
  void decided(const peer::Record& record);

  /// True too for a replica that needs none.
  [[nodiscard]] bool is_held() const;
  /// See Ledger::counts.
  [[nodiscard]] bool counts(ReplicaId sibling, Slot position) const;

 private:
  /// Those that may oust this replica, by its settings or by its last declaration.
  [[nodiscard]] std::set<ReplicaId> backups() const;
  [[nodiscard]] bool may_give(ReplicaId to, Slot position) const;
  void take(ReplicaId from, Instant asked_at);

  const Context& context_;
  std::map<ReplicaId, Instant> given_;  ///< When the last request that each has granted was made.
  Instant held_until_ = Instant::min();
  Instant last_given_before_ = context_.runtime.now();  ///< To an ousted sibling, by this replica or by a quorum.
  int ticks_ = 0;
};

}  // namespace tieline::ledger
