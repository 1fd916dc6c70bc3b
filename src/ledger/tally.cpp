#include "ledger/tally.hpp"

#include "ledger/quorum.hpp"

namespace tieline::ledger {

bool Tally::count(ReplicaId from, const peer::LedgerMessage::Vote& accepted) {
  if (accepted.slot() != context_.log.open_slot() || accepted.ballot().cold() || !context_.in_force()) {
    return false;
  }
  if (std::exchange(slot_, accepted.slot()) != accepted.slot()) {
    voters_.clear();
  }
  std::set<ReplicaId>& voters = voters_[rank(accepted.ballot())];
  voters.insert(from);
  const rows::Votes& own = context_.log.votes();
  return own.has_accepted() && rank(own.accepted().ballot()) == rank(accepted.ballot()) &&
         is_quorum(context_.membership, [&](ReplicaId replica) { return voters.contains(replica); });
}

}  // namespace tieline::ledger
