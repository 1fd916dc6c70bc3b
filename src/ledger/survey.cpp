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
constexpr Duration asking_turn = 250ms;
/// The one that asks all may lack a quorum that this replica would find. And an operator must be told who is absent.
/// It counts from the last new connection, since handshakes may take longer, and asking all would slow them.
constexpr Duration longest_deference = 4s;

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
    peer = {.boot = peer.boot,
            .position = peer.position,
            .first_heard_at = peer.first_heard_at,
            .heard_at = peer.heard_at,
            .offered = peer.offered,
            .asked_all_at = peer.asked_all_at};
  }
  if (polling) {
    polling_since_ = progressed_at_ = context_.runtime.now();
    begin_polls();
  }
}

void Survey::begin_polls() {
  ++polls_begun_;
  poll(context_.crowd() * first_interval);
}

bool Survey::is_rival(ReplicaId replica) const {
  return replica != context_.self &&
         peers_.at(replica).asked_all_at > context_.runtime.now() - context_.crowd() * presumed_gone &&
         awaits_seat(replica) && context_.link.connected(replica);
}

int Survey::rivals() const {
  return static_cast<int>(std::ranges::count_if(context_.everyone, [this](ReplicaId each) { return is_rival(each); }));
}

bool Survey::holds_seat(ReplicaId replica) const {
  const Peer& peer = peers_.at(replica);
  return present(peer) && peer.boot == context_.log.seat(replica).boot;
}

bool Survey::is_usher(ReplicaId replica) const {
  return context_.crowd() > 1 && context_.turn_of(replica, 0) == 0;
}

bool Survey::must_wait(ReplicaId newcomer) const {
  const Peer& asker = peers_.at(newcomer);
  return is_usher(context_.self) && context_.seated() && asker.position <= context_.log.position() &&
         std::ranges::any_of(peers_, [&](const auto& each) {
           const auto& [replica, peer] = each;
           // One that gets nowhere keeps the others waiting only for a while.
           return peer.boot != BootId{} && peer.boot != context_.log.seat(replica).boot &&
                  peer.first_heard_at < asker.first_heard_at && context_.link.connected(replica) &&
                  context_.runtime.now() - peer.first_heard_at < context_.crowd() * presumed_gone;
         });
}

bool Survey::should_ask_all() const {
  const Duration waited = context_.runtime.now() - polling_since_;
  if (context_.crowd() == 1 || context_.seated() ||
      context_.runtime.now() - progressed_at_ >= context_.crowd() * longest_deference) {
    return true;
  }
  const auto usher =
      std::ranges::find_if(context_.everyone, [this](ReplicaId each) { return is_usher(each) && holds_seat(each); });
  if (usher != context_.everyone.end()) {
    return !peers_.at(*usher).says_wait;
  }
  const auto order = [this](ReplicaId replica) { return std::pair(context_.turn_of(replica, 0), replica); };
  // One that is behind gets no entries from this replica until this has heard a quorum.
  const bool defers = std::ranges::any_of(context_.everyone, [&](ReplicaId each) {
    return is_rival(each) && peers_.at(each).position >= context_.log.position() && order(each) < order(context_.self);
  });
  return !defers && waited >= context_.turn_of(context_.self, 0) * context_.crowd() * asking_turn;
}

void Survey::poll(Duration interval) {
  const auto is_connected = [this](ReplicaId replica) { return context_.link.connected(replica); };
  if (const auto connected = std::ranges::count_if(context_.everyone, is_connected); connected > most_connected_) {
    most_connected_ = connected;
    progressed_at_ = context_.runtime.now();
  }
  asking_all_ = should_ask_all();
  std::vector<ReplicaId> due;
  for (auto& [replica, peer] : peers_) {
    if (!asking_all_ && replica.center != context_.self.center && !is_usher(replica)) {
      peer.asked = false;
      continue;
    }
    peer.asked = peer.asked || !peer.answered_at || peer.says_wait ||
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
  message.mutable_hello()->set_asks_all(asks && asking_all_);
  message.mutable_hello()->set_answers(answers);
  message.mutable_hello()->set_overridden(context_.overridden());
  message.mutable_hello()->set_restored(context_.restored());
  message.mutable_hello()->set_never_seated(context_.log.own_seat_slot() == 0);
  message.mutable_hello()->set_inherits_seat(context_.inherits_seat());
  return message;
}

void Survey::hear(ReplicaId from, const peer::LedgerMessage& message) {
  Peer& peer = peers_.at(from);
  if (const BootId boot{message.boot()}; boot != peer.boot) {
    peer = {.boot = boot, .first_heard_at = context_.runtime.now(), .asked = peer.asked, .unanswered = peer.unanswered};
  }
  peer.position = std::max(peer.position, message.position());
  peer.heard_at = context_.runtime.now();
  peer.offered = message.newest_protocol();
  if (message.hello().asks() && message.hello().asks_all()) {
    peer.asked_all_at = peer.heard_at;
  }
  if (polling_ && message.hello().answers()) {
    peer.answered_at = peer.heard_at;
    peer.overridden = message.hello().overridden();
    peer.restored = message.hello().restored();
    peer.never_seated = message.hello().never_seated();
    peer.answered_position = message.position();
    peer.inherits_seat = message.hello().inherits_seat();
    peer.says_wait = !message.hello().asks() && message.hello().asks_all();
    peer.asked = false;
    peer.unanswered = {};
    if (!asking_all_ && holds_seat(from) && should_ask_all()) {
      begin_polls();
    }
    changed_();
  }
  // A replica that cannot write cannot vote, so it keeps silent, lest a cold ballot begin that it cannot finish.
  // So does a superseded one, which answers only those who have yet to learn of the amendment.
  const bool retired = !context_.votes() && message.position() >= context_.log.amended_slot();
  if (message.hello().asks() && !context_.log.disk_refuses() && !retired) {
    const bool asks_back = polling_ && asking_all_ && !peer.answered_at && !message.hello().answers();
    peer::LedgerMessage answer = hello(asks_back, true);
    // In a mere answer it says that another newcomer asks all, and will seat the receiver.
    answer.mutable_hello()->set_asks_all(asks_back || must_wait(from));
    context_.send(from, std::move(answer));
  }
}

bool Survey::finds_running_quorum() const {
  return is_quorum(context_.membership, [this](ReplicaId replica) {
    const Peer& peer = peers_.at(replica);
    const Log::Seat seat = context_.log.seat(replica);
    return present(peer) && (peer.boot == seat.boot || (peer.inherits_seat && peer.answered_position >= seat.since));
  });
}

bool Survey::is_back(const Center& center) const {
  std::uint32_t answers = 0;
  bool is_overridden = false;
  for (const ReplicaId replica : context_.membership.replicas_of(center.id)) {
    if (const Peer& peer = peers_.at(replica); present(peer)) {
      if (peer.restored && peer.answered_position > context_.log.position()) {
        return false;
      }
      ++answers;
      is_overridden = is_overridden || peer.overridden;
    }
  }
  return answers >= (is_overridden ? center.majority() : center.replicas);
}

bool Survey::finds_cold_quorum() const {
  const bool all_are_back = std::ranges::all_of(context_.membership.centers, std::bind_front(&Survey::is_back, this));
  // Where most of its center have all that its backup has, a restored disk is no worse than an empty one.
  const auto is_covered = [this](ReplicaId restored) {
    const auto covers = [&](ReplicaId sibling) {
      const Peer& peer = peers_.at(sibling);
      return present(peer) && !peer.restored && !peer.never_seated &&
             peer.answered_position >= peers_.at(restored).position;
    };
    return std::ranges::count_if(context_.membership.replicas_of(restored.center), covers) >=
           context_.membership.at(restored.center).majority();
  };
  return is_cold_quorum(context_.membership, [&](ReplicaId replica) {
    if (const Peer& peer = peers_.at(replica); present(peer)) {
      if (peer.restored && !all_are_back && !is_covered(replica)) {
        return Heard::nothing_for_the_grace;
      }
      return peer.overridden ? Heard::overridden_answer : Heard::answer;
    }
    return is_silent(replica) ? Heard::nothing_for_the_grace : Heard::nothing_yet;
  });
}

bool Survey::is_silent(ReplicaId replica) const {
  const Duration unanswered = peers_.at(replica).unanswered;
  // After an amendment or an activation, a process that has run through it has no power cut to allow for.
  const Duration grace = context_.inherits_seat() ? std::min(grace_, context_.crowd() * presumed_gone) : grace_;
  return unanswered > Duration::zero() && unanswered >= grace;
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
    if (awaits_seat(replica)) {
      peer::Boot& boot = *joined.add_boots() = encode_boot(replica, is_own ? context_.boot : peer.boot);
      boot.set_newest_protocol(is_own ? context_.protocols.offered : peer.offered);
    }
  }
  return joined;
}

}  // namespace tieline::ledger
