#include "ledger/survey.hpp"

#include <algorithm>
#include <utility>

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_interval = 100ms;
constexpr Duration last_interval = 500ms;
constexpr Duration answer_lifetime = 1s;
constexpr Duration presumed_gone = 2s;

}  // namespace

bool Survey::present(const Peer& peer) const {
  return peer.answered_at && peer.unanswered < context_.crowd() * presumed_gone;
}

Survey::Survey(Context& context, Duration grace, Task changed)
    : context_(context), grace_(grace), changed_(std::move(changed)) {
  for (const ReplicaId replica : context_.everyone) {
    peers_[replica] = {};
  }
}

void Survey::set_polling(bool polling) {
  if (std::exchange(polling_, polling) == polling) {
    return;
  }
  ++polls_begun_;
  for (auto& [replica, peer] : peers_) {
    peer = {.boot = peer.boot, .position = peer.position, .heard_at = peer.heard_at, .protocols = peer.protocols};
  }
  if (polling) {
    poll(context_.crowd() * first_interval);
  }
}

void Survey::poll(Duration interval) {
  std::vector<ReplicaId> due;
  for (auto& [replica, peer] : peers_) {
    peer.asked = peer.asked || !peer.answered_at ||
                 context_.runtime.now() - *peer.answered_at >= context_.crowd() * answer_lifetime;
    if (peer.asked) {
      due.push_back(replica);
    }
  }
  context_.send(due, hello(true, false));
  context_.runtime.after(interval, [this, interval, begun = polls_begun_] {
    if (begun != polls_begun_) {
      return;
    }
    for (auto& [replica, peer] : peers_) {
      peer.unanswered += peer.asked ? interval : Duration::zero();
    }
    poll(std::min(interval * 3 / 2, context_.crowd() * last_interval));
    changed_();
  });
}

peer::LedgerMessage Survey::hello(bool asks, bool answers) const {
  peer::LedgerMessage message;
  message.mutable_hello()->set_asks(asks);
  message.mutable_hello()->set_answers(answers);
  message.mutable_hello()->set_overridden(context_.overridden());
  message.mutable_hello()->set_inherits_seat(context_.inherits_seat());
  return message;
}

void Survey::hear(ReplicaId from, const peer::LedgerMessage& message) {
  Peer& peer = peers_.at(from);
  if (const BootId boot{message.boot()}; boot != peer.boot) {
    peer = {.boot = boot, .asked = peer.asked, .unanswered = peer.unanswered};
  }
  peer.position = std::max(peer.position, message.position());
  peer.heard_at = context_.runtime.now();
  peer.protocols = {message.protocol(), message.newest_protocol()};
  if (polling_ && message.hello().answers()) {
    peer.answered_at = peer.heard_at;
    peer.overridden = message.hello().overridden();
    peer.inherits_seat = message.hello().inherits_seat() && message.position() >= context_.log.amended_slot();
    peer.asked = false;
    peer.unanswered = {};
    changed_();
  }
  // A replica that cannot write cannot vote, so it keeps silent, lest a cold ballot begin that it cannot finish.
  // So does a superseded one, which answers only those who have yet to learn of the amendment.
  const bool retired = !context_.votes() && message.position() >= context_.log.amended_slot();
  if (message.hello().asks() && !context_.log.disk_refuses() && !retired) {
    const bool asks_back = polling_ && !peer.answered_at && !message.hello().answers();
    context_.send(from, hello(asks_back, true));
  }
}

bool Survey::finds_running_quorum() const {
  return is_quorum(context_.membership, [this](ReplicaId replica) {
    const Peer& peer = peers_.at(replica);
    const BootId holder = context_.log.seat(replica).boot;
    return present(peer) && (peer.boot == holder || (holder == BootId{} && peer.inherits_seat));
  });
}

bool Survey::finds_cold_quorum() const {
  return is_cold_quorum(context_.membership, [this](ReplicaId replica) {
    if (const Peer& peer = peers_.at(replica); present(peer)) {
      return peer.overridden ? Heard::overridden_answer : Heard::answer;
    }
    return is_silent(replica) ? Heard::nothing_for_the_grace : Heard::nothing_yet;
  });
}

bool Survey::is_silent(ReplicaId replica) const {
  const Duration unanswered = peers_.at(replica).unanswered;
  return unanswered > Duration::zero() && unanswered >= grace_;
}

std::vector<ReplicaId> Survey::absent() const {
  std::vector<ReplicaId> replicas = context_.everyone;
  std::erase_if(replicas,
                [this](ReplicaId replica) { return !peers_.at(replica).asked || present(peers_.at(replica)); });
  return replicas;
}

std::map<ReplicaId, BootId> Survey::answering_boots() const {
  std::map<ReplicaId, BootId> boots;
  for (const auto& [replica, peer] : peers_) {
    if (peer.answered_at) {
      boots.emplace(replica, peer.boot);
    }
  }
  return boots;
}

bool Survey::awaits_seat(ReplicaId replica) const {
  if (replica == context_.self) {
    return !context_.seated();
  }
  const Peer& peer = peers_.at(replica);
  const Log::Seat seat = context_.log.seat(replica);
  const bool recent =
      peer.boot != BootId{} && context_.runtime.now() - peer.heard_at < context_.crowd() * presumed_gone;
  // It has seen the holder take the seat, so it is the later boot: a late message from a dead one unseats nobody.
  return recent && peer.boot != seat.boot && peer.position >= seat.since;
}

peer::Joined Survey::newcomers() const {
  peer::Joined joined;
  for (const auto& [replica, peer] : peers_) {
    const bool is_own = replica == context_.self;
    const ProtocolRange protocols = is_own ? context_.supported : peer.protocols;
    if (awaits_seat(replica) && protocols.contains(context_.protocol())) {
      peer::Boot& boot = *joined.add_boots() = encode_boot(replica, is_own ? context_.boot : peer.boot);
      boot.set_newest_protocol(protocols.newest);
    }
  }
  return joined;
}

}  // namespace tieline::ledger
