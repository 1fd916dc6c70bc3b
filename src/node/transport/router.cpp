#include "node/transport/router.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "ledger/quorum.hpp"

namespace tieline::node {
namespace {

constexpr Duration review_period = std::chrono::seconds(1);
/// In periods of the receipts. It grows with the delays that prove harmless, or overload would have all sent twice.
constexpr int least_patience_ticks = 4;
constexpr int most_patience_ticks_per_crowd = 16;
constexpr int patiences_in_a_long_silence = 4;
constexpr int most_reviews_without_quorum = 20;
constexpr int times_longer_at_a_start = 5;
/// In about so many reviews. To pass on that much costs a hub more than a handshake costs the two.
constexpr std::size_t heavy_bytes = 512 << 10;
constexpr std::size_t reviews_remembered = 8;
/// A sound hub's receipt comes within a tick or two. These three are for each crowd.
constexpr int ticks_until_slow = 3;
constexpr std::uint64_t reviews_to_connect = 2;
constexpr std::uint64_t reviews_after_a_knock = 10;
constexpr int reviews_until_starved = 3;
/// For so long after it was last seen behind, a hub's own silence says nothing.
constexpr std::uint64_t reviews_starved = 60;
/// It doubles for a hub that is slow again as soon as it is used.
constexpr std::uint64_t least_reviews_passed_over = 8;
constexpr std::uint64_t most_reviews_passed_over = 512;

/// It asks a hub for a receipt, and tells its receivers which hubs are silent.
Dispatch empty_dispatch() {
  return {std::make_shared<const std::string>()};
}

}  // namespace

Router::Router(RelayPorts ports, Events events, ReplicaId self, const Membership& membership,
               std::span<const ReplicaId> hubs)
    : ports_(std::move(ports)),
      events_(std::move(events)),
      membership_(membership),
      home_(self.center),
      crowd_(ledger::crowd_of(membership.replicas().size())),
      patience_ticks_(least_patience_ticks),
      most_patience_ticks_(crowd_ * most_patience_ticks_per_crowd) {
  check(hubs.size() <= std::numeric_limits<HubSet>::digits, "each hub has a bit");
  for (const ReplicaId peer : membership.replicas()) {
    peers_[peer];
  }
  peers_.erase(self);
  for (const ReplicaId hub : hubs) {
    hubs_.push_back({.id = hub});
  }
  ports_.after(review_period, [this] { review(); });
}

Router::HubSet Router::bit_of(ReplicaId hub) const {
  const auto found = std::ranges::find(hubs_, hub, &HubLink::id);
  return found == hubs_.end() ? 0 : HubSet{1} << (found - hubs_.begin());
}

std::optional<ReplicaId> Router::first_hub() const {
  for (const HubSet hubs : {heard() & ~far_ & ~slow_, heard() & ~far_, heard()}) {
    if (hubs != 0) {
      return hubs_[std::countr_zero(hubs)].id;
    }
  }
  return std::nullopt;
}

Duration Router::backlog() const {
  const std::optional<ReplicaId> first = first_hub();
  const HubSet near = first ? bit_of(*first) & ~far_ : 0;
  return near == 0 ? Duration() : std::max(hubs_[std::countr_zero(near)].quiet_ticks - 1, 0) * receipt_period;
}

// A connection that has only just opened has carried no answer yet.
bool Router::is_untried(ReplicaId id) const {
  const Peer& peer = peers_.at(id);
  if (const HubSet hub = bit_of(id); hub != 0) {
    return id.center != home_ && (connected_ & hub) != 0 &&
           reviews_ < hubs_[std::countr_zero(hub)].starved_until_review;
  }
  if (id.center == home_ || (peer.is_dropped && !peer.is_reached)) {
    return false;
  }
  if (does_without_hubs_) {
    return reviews_since_connecting_ < crowd_ * reviews_to_connect;
  }
  const bool has_own_link = peer.is_connected && reviews_ >= peer.connected_at_review + crowd_ * reviews_to_connect;
  return !has_own_link && (heard() == 0 || reviews_without_quorum_ > 0 || is_changing_hubs_ || backlog() > Duration());
}

// A hub may reach a replica that has just started before its roster says so.
Router::HubSet Router::best_for(const Peer& peer) const {
  for (const HubSet hubs :
       {near_for(peer) & ~slow_, near_for(peer), usable_for(peer), peer.listed_by & ~silent_, peer.listed_by}) {
    if (hubs != 0) {
      return hubs;
    }
  }
  return does_without_hubs_ ? 0 : heard();
}

bool Router::wants_connection(const Peer& peer) const {
  return peer.is_heavy || reviews_ < peer.knock_holds_until_review ||
         (usable_for(peer) != 0 ? near_for(peer) == 0 : does_without_hubs_);
}

void Router::knocked(ReplicaId peer) {
  peers_.at(peer).knock_holds_until_review = reviews_ + crowd_ * reviews_after_a_knock;
  events_.connection_wanted(peer);
}

void Router::reach_changed(ReplicaId peer, Reach reach) {
  if (!std::exchange(peers_.at(peer).is_connected, reach != Reach::none)) {
    reviews_since_connecting_ = 0;
    peers_.at(peer).connected_at_review = reviews_;
  }
  const HubSet hub = bit_of(peer);
  far_ = reach == Reach::far ? far_ | hub : far_ & ~hub;
  connected_ = reach != Reach::none ? connected_ | hub : connected_ & ~hub;
  if (hub != 0 && reach == Reach::none) {
    silent_ &= ~hub;
    take_roster(hub, {});
    hubs_[std::countr_zero(hub)].quiet_ticks = 0;
    send_again(hubs_[std::countr_zero(hub)]);
  }
}

void Router::send(std::span<const ReplicaId> to, const Dispatch& dispatch) {
  boost::container::flat_map<int, std::vector<ReplicaId>> by_hub;
  for (const ReplicaId id : to) {
    Peer& peer = peers_.at(id);
    if (const HubSet hubs = peer.is_connected || id.center == home_ ? 0 : best_for(peer); hubs != 0) {
      by_hub[std::countr_zero(hubs)].push_back(id);
      note_traffic(id, peer, dispatch.bytes->size());
    } else if (!dispatch.bytes->empty()) {
      ports_.send(id, dispatch);
    }
  }
  for (auto& [hub, receivers] : by_hub) {
    send_through(hubs_[hub], std::move(receivers), dispatch);
  }
}

void Router::send_through(HubLink& hub, std::vector<ReplicaId> to, const Dispatch& dispatch) {
  wire::Relayed relayed;
  wire::Parcel& parcel = *relayed.mutable_parcel();
  for (const ReplicaId receiver : to) {
    parcel.add_to(wire_name(receiver));
  }
  for (HubSet rest = silent_; rest != 0; rest &= rest - 1) {
    parcel.add_silent_hubs(wire_name(hubs_[std::countr_zero(rest)].id));
  }
  parcel.set_envelope(*dispatch.bytes);
  parcel.set_priority(raw(dispatch.priority));
  parcel.set_serves(raw(dispatch.serves));
  parcel.set_sequence(++hub.last_sequence);
  ports_.send(hub.id, {serialise(relayed), dispatch.priority, dispatch.serves});
  // A silent hub is the last resort, so there is nobody to turn to, and nothing bounds the wait.
  if (silent_ == 0 || (silent_ & bit_of(hub.id)) == 0) {
    hub.unconfirmed.push_back({hub.last_sequence, std::move(to), dispatch, ticks_});
  }
  if (!std::exchange(is_ticking_, true)) {
    ports_.after(receipt_period, [this] { tick(); });
  }
}

void Router::note_traffic(ReplicaId id, Peer& peer, std::size_t bytes) const {
  peer.recent_bytes += bytes;
  if (peer.recent_bytes > heavy_bytes && !std::exchange(peer.is_heavy, true)) {
    events_.connection_wanted(id);
  }
}

bool Router::receive(ReplicaId from, wire::Relayed relayed) {
  const HubSet bit = bit_of(from) & connected_;
  if (bit == 0) {
    return false;
  }
  HubLink& hub = hubs_[std::countr_zero(bit)];
  hub.has_worked = true;
  if (relayed.has_delivery()) {
    return take_delivery(std::move(*relayed.mutable_delivery()));
  }
  relayed.has_roster() ? take_roster(bit, relayed.roster()) : take_receipt(hub, relayed.receipt());
  return true;
}

void Router::update_reach() {
  const HubSet believed = heard() != 0 || does_without_hubs_ ? heard() : connected_;
  for (auto& [id, peer] : peers_) {
    const bool is_reached = (peer.listed_by & believed) != 0;
    if (std::exchange(peer.is_reached, is_reached) != is_reached) {
      reached_ += is_reached ? 1 : -1;
      events_.reach_changed(id);
    }
  }
}

// A hub that still lists a replica which another has lost may hang. If it carries nothing, that would not show.
void Router::question_rosters() {
  HubSet doubted = 0;
  for (const Peer& peer : peers_ | std::views::values) {
    doubted |= peer.is_dropped ? peer.listed_by : 0;
  }
  ask_for_receipts(doubted);
}

void Router::ask_for_receipts(HubSet hubs) {
  for (HubSet rest = hubs & heard(); rest != 0; rest &= rest - 1) {
    if (HubLink& hub = hubs_[std::countr_zero(rest)]; hub.unconfirmed.empty()) {
      send_through(hub, {}, empty_dispatch());
    }
  }
}

// Siblings are believed in more than other centers are, so no hub speaks for one.
void Router::take_roster(HubSet hub, const wire::Roster& roster) {
  std::vector<Reach> reaches(peers_.size(), Reach::none);
  for (const auto& [names, reach] : {std::pair(&roster.near(), Reach::near), {&roster.far(), Reach::far}}) {
    for (const std::uint64_t name : *names) {
      if (const auto found = peers_.find(replica_named(name)); found != peers_.end() && found->first.center != home_) {
        reaches[peers_.index_of(found)] = reach;
      }
    }
  }
  bool has_dropped_any = false;
  for (auto reach = reaches.begin(); auto& [id, peer] : peers_) {
    peer.far_from = *reach == Reach::far ? peer.far_from | hub : peer.far_from & ~hub;
    peer.finds_silent &= *reach == Reach::none ? ~hub : ~HubSet{};
    const bool is_listed = *reach++ != Reach::none;
    if (is_listed != ((peer.listed_by & hub) != 0) && (connected_ & hub) != 0) {
      peer.is_dropped = !is_listed;
      has_dropped_any = has_dropped_any || peer.is_dropped;
    }
    peer.listed_by = is_listed ? peer.listed_by | hub : peer.listed_by & ~hub;
  }
  update_reach();
  if (has_dropped_any) {
    ports_.after(receipt_period, [this] { question_rosters(); });
  }
}

bool Router::take_delivery(wire::Delivery delivery) {
  const auto sender = peers_.find(replica_named(delivery.from()));
  if (sender == peers_.end() || sender->first.center == home_) {
    return false;
  }
  auto& [id, peer] = *sender;
  peer.finds_silent = 0;
  for (const std::uint64_t name : delivery.silent_hubs()) {
    peer.finds_silent |= bit_of(replica_named(name));
  }
  if (!delivery.envelope().empty()) {
    note_traffic(id, peer, delivery.envelope().size());
    events_.received(id, std::move(*delivery.mutable_envelope()));
  }
  return true;
}

// Only a receipt shows that both directions work.
void Router::take_receipt(HubLink& hub, std::uint64_t sequence) {
  if (!hub.unconfirmed.empty() && hub.unconfirmed.front().sequence <= sequence &&
      ticks_ - hub.unconfirmed.front().sent_at_tick <= 1) {
    hub.prompt_at_tick = ticks_;
  }
  while (!hub.unconfirmed.empty() && hub.unconfirmed.front().sequence <= sequence) {
    hub.unconfirmed.pop_front();
  }
  patience_ticks_ =
      std::clamp(2 * hub.quiet_ticks, patience_ticks_, std::min(2 * patience_ticks_, most_patience_ticks_));
  if (const HubSet bit = bit_of(hub.id); (silent_ & bit) != 0) {
    silent_ &= ~bit;
    update_reach();
  }
  is_changing_hubs_ = false;
  hub.is_behind = sequence <= hub.sequences_at_reviews[0] && sequence < hub.last_sequence;
  hub.quiet_ticks = 0;
  hub.heard_since_review = true;
}

void Router::send_again(HubLink& hub) {
  for (const Unconfirmed& each : std::exchange(hub.unconfirmed, {})) {
    send(each.to, each.dispatch);
  }
}

// The hubs that are next in order may have failed too, which is better found out at once than one by one.
void Router::give_up_on(HubLink& hub) {
  ports_.count("silent_hub");
  is_changing_hubs_ = true;
  send_again(hub);
  ask_for_receipts(heard());
  update_reach();
}

// Where all hubs are late, or this replica's own link is, none is prompt and nothing changes.
void Router::pass_over_if_outrun(HubLink& hub) {
  const HubSet bit = bit_of(hub.id);
  const int limit = crowd_ * ticks_until_slow;
  const std::int64_t owed_ticks = hub.unconfirmed.empty() ? 0 : ticks_ - hub.unconfirmed.front().sent_at_tick;
  if (owed_ticks < limit - 1 || (far_ & bit) != 0 || hub.id != first_hub()) {
    return;
  }
  HubSet prompt = 0;
  for (HubSet rest = heard() & ~far_ & ~bit; rest != 0; rest &= rest - 1) {
    HubLink& other = hubs_[std::countr_zero(rest)];
    if (other.prompt_at_tick >= ticks_ - limit) {
      prompt |= bit_of(other.id);
    } else if (!std::exchange(other.is_compared, true)) {
      ask_for_receipts(bit_of(other.id));
    }
  }
  if (owed_ticks < limit || prompt == 0) {
    return;
  }
  ports_.count("slow_hub");
  const bool recurs = reviews_ < hub.slow_until_review + most_reviews_passed_over;
  hub.reviews_passed_over =
      std::clamp(recurs ? 2 * hub.reviews_passed_over : 0, least_reviews_passed_over, most_reviews_passed_over);
  hub.slow_until_review = reviews_ + hub.reviews_passed_over;
  // A load that makes each hub slow in its turn must not be sent twice at each.
  if (std::exchange(slow_, (slow_ | bit) & ((prompt & ~slow_) == 0 ? ~prompt : ~HubSet{})) == 0) {
    send_again(hub);
    ask_for_receipts(bit);
  }
}

void Router::tick() {
  ++ticks_;
  HubSet fallen_silent = 0;
  bool any_is_awaited = false;
  for (HubSet bit = 1; HubLink & hub : hubs_) {
    if ((silent_ & bit) != 0 ? hub.quiet_ticks < most_patience_ticks_ : !hub.unconfirmed.empty()) {
      any_is_awaited = true;
      const int patience = (far_ & bit) != 0 ? most_patience_ticks_ : patience_ticks_;
      fallen_silent |= ++hub.quiet_ticks >= patience ? bit & ~silent_ : 0;
      if (hub.quiet_ticks == patience - 2) {  // The parcel may have been dropped unsent, as of no more use.
        send_through(hub, {}, empty_dispatch());
      }
    }
    bit <<= 1;
  }
  silent_ |= fallen_silent;
  for (HubSet rest = fallen_silent; rest != 0; rest &= rest - 1) {
    give_up_on(hubs_[std::countr_zero(rest)]);
  }
  for (HubLink& hub : hubs_) {
    pass_over_if_outrun(hub);
  }
  is_ticking_ = any_is_awaited;
  if (is_ticking_) {
    ports_.after(receipt_period, [this] { tick(); });
  }
}

// Busy hubs look like absent ones, most of all at a start, and handshakes of all with all would make them busier. So
// the larger the federation, the longer it waits. No solution is lost by that, since one needs the hubs' centers too.
void Router::review_quorum() {
  const bool has_quorum = ledger::is_quorum(membership_, [this](ReplicaId id) {
    return id.center == home_ || ((peers_.at(id).listed_by | (bit_of(id) & connected_)) & ~silent_) != 0;
  });
  reviews_without_quorum_ = has_quorum || reached_ > most_reached_ ? 0 : reviews_without_quorum_ + 1;
  most_reached_ = std::max(most_reached_, reached_);
  has_had_quorum_ = has_had_quorum_ || has_quorum;
  // One that is no crowd could do without hubs altogether, so once it has started it does not wait.
  const int usual = std::min(crowd_ * crowd_, most_reviews_without_quorum);
  const int patience = has_had_quorum_ ? (crowd_ > 1 ? usual : 0) : usual * times_longer_at_a_start;
  reviews_since_connecting_ = does_without_hubs_ ? reviews_since_connecting_ + 1 : 0;
  does_without_hubs_ = !has_quorum && (does_without_hubs_ || reviews_without_quorum_ > patience);
}

// Only the link to this replica may be cut, and then those who send to it get their receipts. All replicas may be doing
// this, so it is kept for a long silence, and has a fixed rate.
void Router::tell_of_silent_hubs() {
  const int long_ticks = std::min(patiences_in_a_long_silence * patience_ticks_, most_patience_ticks_);
  HubSet long_silent = 0;
  for (const HubLink& hub : hubs_) {
    long_silent |= hub.quiet_ticks >= long_ticks ? bit_of(hub.id) : 0;
  }
  told_silent_ &= long_silent;
  reviews_since_telling_ = std::min(reviews_since_telling_ + 1, crowd_);
  if (reviews_since_telling_ < crowd_ || !first_hub()) {
    return;
  }
  if (told_silent_ != long_silent) {
    told_silent_ = long_silent;
    retold_through_ = bit_of(*first_hub());
    reviews_since_telling_ = 0;
    const auto everyone = peers_ | std::views::keys;
    send(std::vector(everyone.begin(), everyone.end()), empty_dispatch());
  } else if (told_silent_ != 0) {
    retell_of_silent_hubs();
  }
}

// A peer that still hears those hubs may have lost the one that carried the word, and not know it.
void Router::retell_of_silent_hubs() {
  for (HubSet rest = heard() & ~retold_through_; rest != 0; rest = crowd_ == 1 ? rest & (rest - 1) : 0) {
    HubLink& hub = hubs_[std::countr_zero(rest)];
    retold_through_ |= bit_of(hub.id);
    std::vector<ReplicaId> unaware;
    for (const auto& [id, peer] : peers_) {
      if (!peer.is_connected && (peer.listed_by & told_silent_ & ~peer.finds_silent) != 0) {
        unaware.push_back(id);
      }
    }
    if (!unaware.empty()) {
      reviews_since_telling_ = 0;
      send_through(hub, std::move(unaware), empty_dispatch());
    }
  }
}

// A hub that is short of CPU falls ever further behind, until its silences are as long as a pause.
void Router::look_for_starvation(HubLink& hub) const {
  hub.sequences_at_reviews = {hub.sequences_at_reviews[1], hub.last_sequence};
  if (std::exchange(hub.has_worked, false)) {
    hub.reviews_behind = hub.is_behind ? hub.reviews_behind + 1 : 0;
    if (hub.reviews_behind >= reviews_until_starved) {
      hub.starved_until_review = reviews_ + reviews_starved;
    }
  }
}

void Router::review() {
  review_quorum();
  update_reach();
  question_rosters();
  tell_of_silent_hubs();
  bool needs_hub = false;
  for (auto& [id, peer] : peers_) {
    peer.recent_bytes -= peer.recent_bytes / reviews_remembered;
    needs_hub = needs_hub || (!peer.is_connected && peer.listed_by != 0);
    if (!peer.is_connected && wants_connection(peer)) {
      events_.connection_wanted(id);
    }
  }
  // The one heartbeat: a replica that only listens must notice too that nothing gets through.
  const std::optional<ReplicaId> first = needs_hub ? first_hub() : std::nullopt;
  for (HubLink& hub : hubs_) {
    hub.is_compared = false;
    look_for_starvation(hub);
    hub.prompt_at_tick.reset();
    slow_ &= reviews_ < hub.slow_until_review ? ~HubSet{} : ~bit_of(hub.id);
    if (!std::exchange(hub.heard_since_review, false) && hub.id == first && hub.unconfirmed.empty()) {
      send_through(hub, {}, empty_dispatch());
    }
  }
  if (++reviews_ % reviews_remembered == 0) {
    patience_ticks_ = std::max(patience_ticks_ - 1, least_patience_ticks);
  }
  ports_.after(review_period, [this] { review(); });
}

}  // namespace tieline::node
