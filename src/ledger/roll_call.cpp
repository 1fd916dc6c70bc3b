#include "ledger/roll_call.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::ledger {

// One that hangs must not hold up every solution, so nobody waits while it owes an earlier answer.
void RollCall::begin(Instant needed_by) {
  const bool any_hangs = std::ranges::any_of(
      unanswered_, [this](const auto& each) { return context_.log.seat(each.first).boot == each.second; });
  began_at_ = context_.runtime.now();
  awaited_until_ = began_at_ + (any_hangs ? Duration() : std::min(patience(), (needed_by - began_at_) / 2));
  nonce_ = context_.runtime.random();
  for (const ReplicaId replica : context_.others()) {
    unanswered_[replica] = context_.log.seat(replica).boot;
  }
  ask();
}

void RollCall::ask() {
  constexpr int tries = 5;
  const auto awaited = unanswered_ | std::views::keys;
  peer::LedgerMessage call;
  call.set_roll_call(nonce_);
  context_.send(std::vector(awaited.begin(), awaited.end()), std::move(call));
  context_.runtime.after(patience() / tries, [this, nonce = nonce_] {
    if (nonce == nonce_ && awaited_until()) {
      ask();
    }
  });
}

void RollCall::hear(ReplicaId from, const peer::LedgerMessage& message) {
  if (message.has_roll_call()) {
    peer::LedgerMessage answer;
    answer.set_present(message.roll_call());
    context_.send(from, std::move(answer));
  } else if (message.present() == nonce_ && BootId{message.boot()} == context_.log.seat(from).boot) {
    unanswered_.erase(from);
  }
}

std::optional<Instant> RollCall::awaited_until() const {
  return !unanswered_.empty() && context_.runtime.now() < awaited_until_ ? std::optional(awaited_until_) : std::nullopt;
}

bool RollCall::finds_all() const {
  return unanswered_.empty() && context_.runtime.now() - patience() <= began_at_;
}

}  // namespace tieline::ledger
