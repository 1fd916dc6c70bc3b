#pragma once

// In a crowd a proposal crosses to each center once, and one message brings that center's votes back. A relay only
// delays, doubles or loses what the proposer and the acceptors said, as any link may.

#include <set>
#include <span>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Sends it to one delegate of each center, by way of a few of them if it is long. Gives the time that this may add.
Duration spread(const Context& context, const peer::Proposal& proposal, std::span<const ReplicaId> delegates);
/// What the copies of a long proposal may take on narrow links, where they queue out of their proposer's sight. Whoever
/// loses patience sooner only adds to them.
Duration time_down_a_tree(const Context& context, const peer::Proposal& proposal);

/// A delegate's part.
class Relay {
 public:
  explicit Relay(const Context& context) : context_(context) {}

  /// For an `accept` in the open slot. Gives the replica that is to have this one's vote.
  [[nodiscard]] ReplicaId pass_on(ReplicaId from, const peer::LedgerMessage& message) const;
  /// Tells the proposer once a majority of this center has accepted.
  void gather(ReplicaId from, const peer::LedgerMessage::Vote& accepted);

 private:
  const Context& context_;
  std::pair<Slot, decltype(rank(peer::Ballot()))> ballot_;
  std::set<std::uint32_t> voters_;
};

}  // namespace tieline::ledger
