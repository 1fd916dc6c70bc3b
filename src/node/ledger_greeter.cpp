#include "node/ledger_greeter.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::node {

void LedgerGreeter::introduce(wire::Greeting& own) const {
  // Nobody should follow a stray.
  own.set_active_protocol(ledger_().forked() ? 0 : std::max(ledger_().protocol(), activated_on_disk_));
  own.set_enrolled(ledger_().enrolled());
  const ledger::SeatClaim claim = ledger_().seat_claim();
  own.set_boot(claim.boot);
  const ledger::SeatClaim& last = claim.seated_at > 0 ? claim : seated_before_;
  own.set_seated_at(last.seated_at);
  own.set_seated_boot(last.seated_boot);
  own.set_is_founding(!has_taken_part(config_.self.center));
}

bool LedgerGreeter::has_taken_part(CenterId center) const {
  return std::ranges::any_of(config_.federation.membership.replicas_of(center),
                             [this](ReplicaId replica) { return ledger_().caught_up_once(replica); });
}

// The sibling needs to hear only one other center. If one of these has no endorsement, it can hear that one as it is.
void LedgerGreeter::add_endorsements(wire::Greeting& own) {
  constexpr std::size_t centers = 3;
  constexpr std::size_t most_in_a_frame = 32;
  if (!endorsements_) {
    endorsements_.emplace();
    for (const Center& center : config_.federation.membership.centers | std::views::take(centers)) {
      for (const peer::Approval& approval : ledger_().approvals_by(center.id)) {
        if (center.id != config_.self.center && approval.has_endorsement() && endorsements_->size() < most_in_a_frame) {
          endorsements_->push_back(approval.endorsement().SerializeAsString());
        }
      }
    }
  }
  own.mutable_endorsements()->Assign(endorsements_->begin(), endorsements_->end());
}

std::optional<Greeter::Objection> LedgerGreeter::examine(ReplicaId caller, const wire::Greeting& greeting) {
  // A slot beyond this ledger may be of a history that a restore has undone. Or this replica lags, and the caller is
  // the successor. So it is kept waiting like the earliest holder, but not ended.
  const bool is_unproven = !greeting.enrolled() && greeting.seated_at() > ledger_().position();
  const ledger::Rivalry rivalry =
      ledger_().judge(caller, {greeting.boot(), is_unproven ? 1 : greeting.seated_at(), greeting.seated_boot()});
  if (rivalry == ledger::Rivalry::none) {
    return std::nullopt;
  }
  return Objection{"another process has taken the caller's place, and is still connected",
                   rivalry == ledger::Rivalry::replaced && !is_unproven};
}

void LedgerGreeter::found_incompatible(ReplicaId peer, const wire::Greeting& greeting) {
  if (greeting.enrolled()) {
    ledger_().hear_of_protocol(peer, greeting.active_protocol());
  }
  incompatible_(greeting);
}

}  // namespace tieline::node
