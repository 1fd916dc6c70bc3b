#include "ledger/incumbents.hpp"

namespace tieline::ledger {

Rivalry Incumbents::judge(ReplicaId replica, SeatClaim claim) const {
  const Log::Seat seat = context_.log.seat(replica);
  const BootId caller{claim.boot};
  // One that has never held the seat is the successor, and the holder will make way for it.
  // A later slot that has not seated it was in a history that a restore has undone.
  const bool claims_this_seat =
      claim.seated_at == seat.since && (claim.seated_boot == 0 || BootId{claim.seated_boot} == seat.boot);
  const bool was_succeeded =
      claim.seated_at > 0 && !claims_this_seat && claim.seated_at <= context_.log.position() && seat.boot != caller;
  const bool holder_is_connected =
      seat.boot != BootId{} && context_.link.connected(replica) && survey_.last_boot(replica) == seat.boot;
  if (!was_succeeded || !holder_is_connected) {
    return Rivalry::none;
  }
  if (const auto proof = proofs_.find(replica); proof != proofs_.end() && proof->second == Proof{seat.boot, caller}) {
    return Rivalry::replaced;
  }
  peer::LedgerMessage challenge;
  challenge.set_challenge(claim.boot);
  context_.send(replica, std::move(challenge));
  return Rivalry::in_doubt;
}

void Incumbents::hear(ReplicaId from, const peer::LedgerMessage& message) {
  if (message.has_challenge()) {
    peer::LedgerMessage answer;
    answer.set_challenge_met(message.challenge());
    context_.send(from, std::move(answer));
  } else {
    proofs_[from] = {BootId{message.boot()}, BootId{message.challenge_met()}};
  }
}

}  // namespace tieline::ledger
