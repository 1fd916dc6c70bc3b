#include "ledger/position_check.hpp"

#include <utility>

namespace tieline::ledger {
namespace {

constexpr int tries = 6;
constexpr Duration try_length = std::chrono::milliseconds(500);

}  // namespace

void PositionCheck::ask(std::function<void(bool)> done) {
  waiting_for_next_.push_back(std::move(done));
  if (nonce_ == 0) {
    begin();
  }
}

void PositionCheck::begin() {
  nonce_ = context_.runtime.random() | 1U;
  waiting_ = std::exchange(waiting_for_next_, {});
  answers_.clear();
  call(tries);
}

void PositionCheck::call(int tries_left) {
  std::vector<ReplicaId> silent = context_.everyone;
  std::erase_if(silent, [this](ReplicaId replica) { return answers_.contains(replica); });
  peer::LedgerMessage call;
  call.set_roll_call(nonce_);
  context_.send(silent, std::move(call));
  context_.runtime.after(try_length, [this, tries_left, nonce = nonce_] {
    if (nonce == nonce_) {
      tries_left > 1 ? this->call(tries_left - 1) : end(false);
    }
  });
}

void PositionCheck::hear(ReplicaId from, const peer::LedgerMessage& message) {
  if (nonce_ != 0 && message.present() == nonce_) {
    answers_.emplace(from, message);
    review();
  }
}

// Only a seated boot has forgotten nothing.
void PositionCheck::review() {
  if (nonce_ != 0 && is_quorum(context_.membership, [this](ReplicaId replica) {
        const auto answer = answers_.find(replica);
        return answer != answers_.end() && answer->second.position() <= context_.log.position() &&
               BootId{answer->second.boot()} == context_.log.seat(replica).boot;
      })) {
    end(context_.in_force());
  }
}

void PositionCheck::end(bool is_confirmed) {
  nonce_ = 0;
  for (auto& done : std::exchange(waiting_, {})) {
    context_.runtime.after({}, [done = std::move(done), is_confirmed] { done(is_confirmed); });
  }
  if (!waiting_for_next_.empty()) {
    begin();
  }
}

}  // namespace tieline::ledger
