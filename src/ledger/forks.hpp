#pragma once

#include <map>
#include <set>
#include <vector>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// The replicas whose history contradicts this one's. That takes a disk from another federation, an operator's override
/// or the loss of most of a center's disks.
///
/// Nobody can tell which history is right. So this replica stops once most replicas of any center have the other: one
/// stray disk stops only itself, and a real fork stops both sides.
///
/// An empty or old log is a prefix of either history, so it cannot choose between them. The replica that has the
/// entries must therefore show that it is no stray before it hands them out.
class Forks {
 public:
  /// Calls `changed` when `differing` has.
  Forks(Context& context, Provenance provenance, Task changed)
      : context_(context), provenance_(provenance), changed_(std::move(changed)), began_(context.runtime.now()) {}

  /// Compares the sender's chain with this log, where that is cheap or needed.
  void hear(ReplicaId from, const peer::LedgerMessage& message);
  /// Takes note of a comparison, and tells the other replica if it failed.
  void compared(ReplicaId replica, BootId boot, bool same);

  /// A quorum has this history or a prefix of it.
  [[nodiscard]] bool agrees_with_quorum() const;
  /// So has this center, and the other centers have had time to object. That is enough for a sibling to follow it.
  [[nodiscard]] bool agrees_with_center() const;

  [[nodiscard]] bool differs(ReplicaId replica) const { return differing_.contains(replica); }
  /// False for a later boot, which has yet to be compared.
  [[nodiscard]] bool differs(ReplicaId replica, BootId boot) const {
    return differs(replica) && differing_.at(replica) == boot;
  }
  [[nodiscard]] std::vector<ReplicaId> differing() const;

 private:
  void hear_empty(ReplicaId replica, BootId boot);
  [[nodiscard]] bool agrees(ReplicaId replica, bool if_empty) const;
  void add(ReplicaId replica, BootId boot);
  /// Drops a difference that an earlier boot had.
  void forget(ReplicaId replica, BootId boot);
  void review();

  Context& context_;
  Provenance provenance_;
  Task changed_;
  Instant began_;
  std::set<ReplicaId> agreeing_;       ///< With some entries in common.
  std::map<ReplicaId, BootId> empty_;  ///< Those that were last heard without any entry.
  std::map<ReplicaId, BootId> differing_;
};

}  // namespace tieline::ledger
