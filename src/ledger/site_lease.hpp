#pragma once

#include <map>
#include <set>

#include "ledger/context.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// Keeps two sites from both serving as one center.
///
/// A center's backup site can have the ledger oust the other replicas. Those may be cut off, and would still be a
/// majority. So they count each other only while they hold a lease, and their successors count only once the last lease
/// has run out. A lease is given by the whole backup site, which starts that wait only after it has learnt of the
/// takeover. Or it is given by a quorum, of which one has accepted any takeover that is decided.
///
/// A backup replica that restarts may have forgotten a takeover, so it gives none until it is seated, or vouched for. A
/// sibling vouches by still holding a lease after the restart: no earlier boot can then have counted its successor.
///
/// All times are by Runtime::since_boot.
class SiteLease {
 public:
  SiteLease(const Context& context, const Survey& survey) : context_(context), survey_(survey) {}

  /// `enrolled` says that this replica has forgotten no vote.
  void hear(ReplicaId from, const peer::LedgerMessage& message, bool enrolled);
  void tick(bool enrolled);
  void decided(const peer::Record& record);

  /// A replica that needs none has one for ever.
  [[nodiscard]] Duration end() const { return backups().empty() ? Duration::max() : held_until_; }
  [[nodiscard]] bool is_held() const { return context_.runtime.since_boot() < end(); }
  /// See Ledger::counts.
  [[nodiscard]] bool counts(ReplicaId sibling, Slot position) const;

 private:
  /// Those that may oust this replica, by its settings or by its last declaration.
  [[nodiscard]] std::set<ReplicaId> backups() const;
  [[nodiscard]] bool may_give(ReplicaId to, Slot position) const;
  [[nodiscard]] bool vouches(ReplicaId from, const peer::LedgerMessage& request) const;
  void take(ReplicaId from, const peer::LedgerMessage& grant);

  const Context& context_;
  const Survey& survey_;
  std::map<ReplicaId, Duration> given_;  ///< When the last request that each has granted was made.
  std::map<ReplicaId, Duration> given_from_a_seat_;
  Duration held_until_ = Duration::min();
  Duration last_given_before_ = context_.runtime.since_boot();  ///< To an ousted sibling, by this replica or a quorum.
  bool is_vouched_for_ = false;
  int ticks_ = 0;
};

}  // namespace tieline::ledger
