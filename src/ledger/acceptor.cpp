#include "ledger/acceptor.hpp"

namespace tieline::ledger {
namespace {

peer::LedgerMessage::Vote vote_on(const Context& context, const peer::Ballot& ballot) {
  peer::LedgerMessage::Vote vote;
  vote.set_slot(context.log.open_slot());
  *vote.mutable_ballot() = ballot;
  return vote;
}

/// Tells the proposer if the reason is a higher ballot.
bool declines(Context& context, const peer::Ballot& ballot) {
  if (!context.votes() || (!ballot.cold() && !context.seated() && !context.inherits_seat())) {
    context.count("ledger_vote_withheld");
    return true;
  }
  const peer::Ballot& promised = context.log.votes().promised();
  if (rank(ballot) < rank(promised)) {
    if (const ReplicaId proposer = replica_of(ballot.proposer()); context.membership.has(proposer)) {
      peer::LedgerMessage reply;
      *reply.mutable_outranked() = vote_on(context, promised);
      context.send(proposer, std::move(reply));
    }
    return true;
  }
  return false;
}

// Across a wide area all count the votes, and learn the decision a hop before the proposer could tell them. That takes
// a message for each pair of replicas. So it is done once in a slot, and never in a crowd.
bool is_worth_telling_all(const Context& context, const peer::Proposal& proposal) {
  return context.link.reaches_far() && !proposal.ballot().cold() && !context.log.votes().has_accepted() &&
         context.crowd() == 1;
}

void send_once_synced(Context& context, const std::vector<ReplicaId>& to, peer::LedgerMessage reply) {
  context.log.sync([&context, to, reply = std::move(reply)] { context.send(to, reply); });
}

}  // namespace

void answer_prepare(Context& context, ReplicaId proposer, const peer::Ballot& ballot, const peer::Ballot& known) {
  if (declines(context, ballot)) {
    return;
  }
  context.log.promise(ballot);
  peer::LedgerMessage reply;
  peer::LedgerMessage::Vote& vote = *reply.mutable_promised() = vote_on(context, ballot);
  if (context.log.votes().has_accepted() && rank(context.log.votes().accepted().ballot()) > rank(known)) {
    *vote.mutable_accepted() = context.log.votes().accepted();
  }
  vote.set_overridden(context.overridden());
  if (ballot.cold()) {
    send_once_synced(context, {proposer}, std::move(reply));
  } else {
    // This promise need not outlive the boot: the next boot answers no ordinary ballot in this slot.
    context.send(proposer, std::move(reply));
  }
}

void answer_accept(Context& context, ReplicaId collector, const peer::Proposal& proposal) {
  if (declines(context, proposal.ballot())) {
    return;
  }
  const bool to_all = is_worth_telling_all(context, proposal);
  context.log.accept(proposal);
  peer::LedgerMessage reply;
  *reply.mutable_accepted() = vote_on(context, proposal.ballot());
  send_once_synced(context, to_all ? context.everyone : std::vector{collector}, std::move(reply));
}

}  // namespace tieline::ledger
