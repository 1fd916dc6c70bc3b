#pragma once

#include <map>
#include <set>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Counts the acceptances of ordinary ballots in the open slot, as their proposers do.
class Tally {
 public:
  explicit Tally(const Context& context) : context_(context) {}

  /// True if a quorum has now accepted the proposal that this replica accepted last.
  bool count(ReplicaId from, const peer::LedgerMessage::Vote& accepted);

 private:
  const Context& context_;
  Slot slot_ = 0;
  std::map<decltype(rank(peer::Ballot())), std::set<ReplicaId>> voters_;
};

}  // namespace tieline::ledger
