#pragma once

#include "ledger/context.hpp"

namespace tieline::ledger {

// The acceptor's side of Paxos, in the open slot. Its only state is the log's votes.
//
// An ordinary ballot is answered only by a seated boot, which has forgotten nothing about the slot. A cold ballot is
// answered by any boot, from whatever its disk remembers.

void answer_prepare(Context& context, ReplicaId proposer, const peer::Ballot& ballot, const peer::Ballot& known);
/// The vote goes to `collector`, and a refusal to the proposer.
void answer_accept(Context& context, ReplicaId collector, const peer::Proposal& proposal);

}  // namespace tieline::ledger
