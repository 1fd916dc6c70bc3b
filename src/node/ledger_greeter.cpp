#include "node/ledger_greeter.hpp"

namespace tieline::node {

void LedgerGreeter::introduce(wire::Greeting& own) const {
  own.set_active_protocol(ledger_().protocol());
  own.set_enrolled(ledger_().enrolled());
  const ledger::SeatClaim claim = ledger_().seat_claim();
  own.set_boot(claim.boot);
  own.set_seated_at(claim.seated_at);
}

std::optional<Greeter::Objection> LedgerGreeter::examine(ReplicaId caller, const wire::Greeting& greeting) {
  const ledger::Rivalry rivalry = ledger_().judge(caller, {greeting.boot(), greeting.seated_at()});
  if (rivalry == ledger::Rivalry::none) {
    return std::nullopt;
  }
  return Objection{"another process has taken the caller's place, and is still connected",
                   rivalry == ledger::Rivalry::replaced};
}

void LedgerGreeter::found_incompatible(ReplicaId peer, const wire::Greeting& greeting) {
  if (greeting.enrolled()) {
    ledger_().hear_of_protocol(peer, greeting.active_protocol());
  }
}

}  // namespace tieline::node
