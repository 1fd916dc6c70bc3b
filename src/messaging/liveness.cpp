#include "messaging/liveness.hpp"

#include <algorithm>
#include <ranges>

#include "ledger/quorum.hpp"

namespace tieline::messaging {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr Duration scheduling_allowance = Strain::least_allowance;
/// Where many replicas share a machine, scheduling takes longer for each thread that queues for a core. Taking them for
/// silent would double their work, and watching them closely would take the cores that they wait for.
constexpr Duration allowance_per_load = 30ms;
/// Replicas that are all near share machines or hubs. With this, all of them together tick, probe and retry at a fixed
/// rate.
constexpr Duration allowance_per_near_peer = 1ms;
constexpr Duration most_allowance = 400ms;
constexpr Duration first_patience = 250ms;
constexpr Duration most_patience = 2s;
constexpr Duration silent_probe_period = 400ms;
constexpr int allowances_between_reports = 4;
constexpr Duration announcement_gap = 2s;
/// No work waits for a sibling that stands by.
constexpr int standby_watched_times_less = 4;
constexpr int gone_after_patiences = 3;
/// The word of one may be about its own link.
constexpr int witnesses_of_distance = 2;
constexpr Duration lagging_for = 3s;
constexpr Duration long_pause = 500ms;
/// See Strain::fitful_share.
constexpr double held_up_from = 0.2;
constexpr double starved_from = 0.4;
/// By then a hub that has failed is known to owe its receipts.
constexpr Duration absence_proven_after = 500ms;
constexpr Duration wide_area_round_trip = 10ms;
constexpr Duration loss_remembered = 5min;
/// A link counts as lossy when more than one probe in 300 comes as late as a packet that was sent again.
constexpr double credit_per_probe = 1.0 / 300;
constexpr double most_credit = 2;

/// So late that only the timing of a tick decides whether the replica was taken for silent.
bool nearly_exhausts(Duration waited, Duration patience, Duration least_patience) {
  return waited > patience - least_patience / 4;
}

/// TCP sends a lone packet again after 200 ms and a round trip or two.
Duration with_retransmission(const LatencyEstimate& round_trip) {
  return 250ms + 3 * round_trip.least;
}

}  // namespace

void LatencyEstimate::add(Duration sample) {
  least = samples == 0 ? sample : std::min(least, sample);
  if (samples++ == 0) {
    mean = sample;
    spread = sample / 4;
    return;
  }
  spread += (std::chrono::abs(sample - mean) - spread) / 4;
  mean += (sample - mean) / 8;
}

Liveness::Liveness(const Context& context, Outbox& outbox)
    : context_(context),
      outbox_(outbox),
      strain_(context.deadline),
      congestion_(context),
      distances_(context, congestion_, std::bind_front(&Liveness::trusted, this), [this] {
        // Where all are near, a delay is more likely a wait for a core, perhaps at a hub.
        return (context_.peers.reaches_far() ? scheduling_allowance : least_patience()) + queueing();
      }) {
  for (const ReplicaId replica : context.membership.replicas()) {
    peers_[replica];
    round_trips_[replica.center];
  }
}

Duration Liveness::least_patience() const {
  const Duration for_load = std::min(std::chrono::round<Duration>(load_ * allowance_per_load), most_allowance);
  return std::max(for_load, strain_.allowance());
}

// Ticks are only a sample of what waits.
Duration Liveness::queueing() const {
  return 2 * (strain_.recent_stall(context_.runtime.now()) + context_.peers.backlog());
}

Duration Liveness::tick_period() const {
  return std::min(least_patience(), most_allowance) / 4;
}

bool Liveness::is_calm() const {
  return std::ranges::all_of(in_doubt_, [this](ReplicaId replica) {
    const Peer& peer = peers_.at(replica);
    return !silent(replica) && !peer.isolated &&
           (!peer.waiting_since || context_.runtime.now() - *peer.waiting_since < tick_period());
  });
}

Duration Liveness::patience(CenterId center) const {
  const LatencyEstimate& round_trip = round_trips_.at(center);
  const Duration usual = round_trip.samples == 0 ? std::max(first_patience, least_patience())
                                                 : least_patience() + round_trip.mean + 4 * round_trip.spread;
  const bool lossy = context_.runtime.now() < lossy_until_ && round_trip.least >= wide_area_round_trip;
  // In a crowd the probe and its reply each wait for a core at a hub too.
  const Duration most = is_crowded() ? std::max(most_patience, context_.deadline / 8) : most_patience;
  return std::min(std::max(usual, lossy ? with_retransmission(round_trip) : Duration()), most);
}

Duration Liveness::longest_round_trip() const {
  return std::ranges::max(round_trips_ | std::views::values | std::views::transform(&LatencyEstimate::mean));
}

Duration Liveness::probe_period(Duration age) const {
  return std::min(age / 3, context_.deadline / 30);
}

bool Liveness::mark_silent(ReplicaId replica) {
  in_doubt_.insert(replica);
  return silent_.insert(replica).second;
}

bool Liveness::trusted(ReplicaId replica) const {
  return !silent(replica) && outbox_.connected(replica);
}

bool Liveness::prompt(ReplicaId replica) const {
  return trusted(replica) && !(replica == context_.self ? distant_ : distances_.distant(replica));
}

bool Liveness::fit(ReplicaId replica) const {
  return prompt(replica) && (isolated_ || replica == context_.self || !peers_.at(replica).isolated);
}

bool Liveness::is_well_connected(ReplicaId replica) const {
  return trusted(replica) && !peers_.at(replica).isolated;
}

bool Liveness::stands_by(ReplicaId replica) const {
  const auto works = [&](std::uint32_t index) { return fit({replica.center, index}); };
  return context_.has_one_worker(replica.center) && !divides_batches_ &&
         std::ranges::any_of(std::views::iota(0U, replica.index), works);
}

bool Liveness::gone(ReplicaId replica) const {
  const Peer& peer = peers_.at(replica);
  return !outbox_.connected(replica) ||
         (silent(replica) && peer.waiting_since &&
          context_.runtime.now() - *peer.waiting_since > gone_after_patiences * patience(replica.center));
}

// On a crowded machine a silence is mostly a wait for a core, and a second copy of the work makes the next one
// likelier. Once cores are idle, that explains nothing, and the snapshot waits for these batches alone.
bool Liveness::worth_awaiting(ReplicaId replica) const {
  const Peer& peer = peers_.at(replica);
  const Duration limit = std::min(8 * (least_patience() - scheduling_allowance), most_patience / 2);
  const bool are_cores_idle = load_ > 0 && load_ < 1 && !is_held_up();
  return silent(replica) && peer.waiting_since && outbox_.connected(replica) && !are_cores_idle &&
         context_.runtime.now() - *peer.waiting_since < limit;
}

bool Liveness::lagging(ReplicaId replica) const {
  return context_.runtime.now() < peers_.at(replica).lagging_until;
}

bool Liveness::outlived(ReplicaId replica, ReplicaId silent) const {
  const Peer& peer = peers_.at(silent);
  return replica == context_.self || !outbox_.connected(silent) || peer.reported || !peer.waiting_since ||
         heard_at(replica) > *peer.waiting_since;
}

bool Liveness::reachable(const Center& center) const {
  std::uint32_t answering = 0;
  for (std::uint32_t index = 0; index < center.replicas; ++index) {
    answering += trusted({center.id, index}) ? 1 : 0;
  }
  return answering >= center.majority();
}

// One that is parted from its siblings answers probes, and has neither their submission nor their answers. A majority
// always counts, or centers could keep each other isolated after the cut has healed.
bool Liveness::lost(const Center& center) const {
  return center.id != context_.self.center && !reachable(center) &&
         std::ranges::none_of(std::views::iota(0U, center.replicas), [&](std::uint32_t index) {
           return trusted({center.id, index}) && !peers_.at({center.id, index}).isolated;
         });
}

bool Liveness::quorum_reachable() const {
  return ledger::is_quorum(context_.membership, [this](ReplicaId replica) { return trusted(replica); });
}

bool Liveness::has_spokesman(const Center& center) const {
  return std::ranges::any_of(std::views::iota(0U, center.replicas), [&](std::uint32_t index) {
    return trusted({center.id, index}) && !peers_.at({center.id, index}).parted;
  });
}

bool Liveness::present(const Center& center) const {
  return reachable(center) && has_spokesman(center);
}

bool Liveness::may_be_present(const Center& center) const {
  const auto may_answer = [&](std::uint32_t index) {
    return trusted({center.id, index}) || context_.peers.untried({center.id, index});
  };
  return reachable(center)
             ? has_spokesman(center)
             : std::ranges::count_if(std::views::iota(0U, center.replicas), may_answer) >= center.majority();
}

bool Liveness::away(const Center& center) const {
  const auto absence = absences_.find(center.id);
  return absence != absences_.end() && absence->second.is_proven ? !present(center) : !may_be_present(center);
}

bool Liveness::surely_away(const Center& center) const {
  const auto absence = absences_.find(center.id);
  const auto is_connected = [this](ReplicaId replica) { return outbox_.connected(replica); };
  return away(center) &&
         ((absence != absences_.end() && absence->second.is_proven) ||
          std::ranges::count_if(context_.membership.replicas_of(center.id), is_connected) < center.majority());
}

bool Liveness::is_slow(const Center& center) const {
  const auto replies_late = [this](ReplicaId replica) {
    const Duration delay = distances_.last_delay(replica);
    return outbox_.connected(replica) && delay > long_pause && heard_at(replica) > context_.runtime.now() - 2 * delay;
  };
  const auto replies = [&](ReplicaId replica) { return trusted(replica) || replies_late(replica); };
  const std::vector<ReplicaId> replicas = context_.membership.replicas_of(center.id);
  return std::ranges::any_of(replicas, replies_late) && std::ranges::count_if(replicas, replies) >= center.majority();
}

bool Liveness::away_since(const Center& center, Instant time) const {
  const auto absence = absences_.find(center.id);
  return absence != absences_.end() && absence->second.since <= time && away(center);
}

bool Liveness::known_down(const Center& center) const {
  const auto loss = lost_.find(center.id);
  return away(center) && (loss == lost_.end() || !loss->second.vouched);
}

bool Liveness::untried(const Center& center) const {
  return std::ranges::any_of(std::views::iota(0U, center.replicas),
                             [&](std::uint32_t index) { return context_.peers.untried({center.id, index}); }) &&
         !away(center);
}

void Liveness::note_absences() {
  const Instant now = context_.runtime.now();
  for (const Center& center : context_.membership.centers) {
    if (present(center)) {
      absences_.erase(center.id);
    } else if (Absence& absence = absences_.try_emplace(center.id, now).first->second; !absence.is_proven) {
      absence.is_proven = now - absence.since >= absence_proven_after && !may_be_present(center);
    }
  }
}

bool Liveness::siblings_far() const {
  return context_.intra_center.reaches_far() && round_trips_.at(context_.self.center).least >= wide_area_round_trip;
}

void Liveness::probe(ReplicaId replica, std::span<const std::uint64_t> nonces) {
  if (replica.center == context_.self.center) {
    send_probe(replica, nonces);
  } else if (outbox_.connected(replica)) {
    queued_probes_.add(replica, nonces);
    send_queued_probes();
  }
}

void Liveness::probe_center(CenterId center) {
  for (const ReplicaId replica : context_.membership.replicas_of(center)) {
    if (replica != context_.self && !silent(replica) && !peers_.at(replica).parted) {
      probe(replica, {});
    }
  }
}

void Liveness::send_queued_probes() {
  while (const auto next = queued_probes_.take(context_.runtime.now(), strain_.allowance())) {
    send_probe(next->to, next->nonces);
  }
}

void Liveness::send_probe(ReplicaId replica, std::span<const std::uint64_t> nonces) {
  if (!outbox_.connected(replica)) {
    return;
  }
  Peer& peer = peers_.at(replica);
  in_doubt_.insert(replica);
  peer.probed_at = context_.runtime.now();
  if (!peer.waiting_since && replica != context_.self) {
    peer.waiting_since = peer.probed_at;
  }
  peer::RoundMessage message;
  message.mutable_probe()->set_sent_us(std::chrono::ceil<microseconds>(peer.probed_at.time_since_epoch()).count());
  message.mutable_probe()->mutable_nonces()->Add(nonces.begin(), nonces.end());
  // In a probe the flag says only that this replica has been held up, which is for its siblings alone.
  message.mutable_probe()->set_isolated(replica.center == context_.self.center && is_held_up());
  message.mutable_probe()->set_distant(distances_.surely_distant(replica));
  for (const auto& [center, loss] : lost_) {
    if (!loss.vouched && replica.center == context_.self.center) {
      message.mutable_probe()->add_centers(raw(center));
    }
  }
  outbox_.count("probe");
  outbox_.send(replica, std::move(message));
}

void Liveness::answer(ReplicaId from, const peer::Probe& probe) {
  peers_.at(from).held_up = probe.isolated();
  note_opinion(from, probe);
  peer::RoundMessage message;
  message.mutable_probe_reply()->set_queued_us(std::chrono::ceil<microseconds>(queueing()).count());
  message.mutable_probe_reply()->set_distant(distances_.surely_distant(from));
  message.mutable_probe_reply()->set_sent_us(probe.sent_us());
  const Duration stalled = outbox_.stalled_since(context_.runtime.now() - context_.deadline);
  message.mutable_probe_reply()->set_stalled_us(std::chrono::ceil<microseconds>(stalled).count());
  message.mutable_probe_reply()->set_isolated(steps_aside());
  message.mutable_probe_reply()->set_parted(from.center != context_.self.center && parted());
  has_said_parted_ = has_said_parted_ || message.probe_reply().parted();
  const Instant last_asked_at = peers_.at(from).asked_to_vouch_at;
  peers_.at(from).asked_to_vouch_at = probe.centers().empty() ? Instant::min() : context_.runtime.now();
  for (const std::uint32_t id : probe.centers()) {
    if (const Center* center = context_.membership.find(CenterId{id}); center && vouch_for(*center, last_asked_at)) {
      message.mutable_probe_reply()->add_centers(id);
    }
  }
  for (const std::uint64_t nonce : probe.nonces()) {
    if (!outbox_.serving(from, nonce)) {
      message.mutable_probe_reply()->add_nonces(nonce);
    }
  }
  outbox_.send(from, std::move(message));
}

bool Liveness::needs_probe(ReplicaId replica, Duration recently) const {
  const Peer& peer = peers_.at(replica);
  return replica != context_.self && !peer.waiting_since && peer.heard_at < context_.runtime.now() - recently;
}

void Liveness::watch(ReplicaId replica, Duration recently) {
  if (needs_probe(replica, recently)) {
    probe(replica, {});
  }
}

void Liveness::watch_at_once(ReplicaId replica, Duration recently) {
  if (needs_probe(replica, recently)) {
    send_probe(replica, {});
  }
}

// Among hundreds, a pass at the probes' rate would end too late. So it is made at once, and no more often than that
// rate allows.
void Liveness::watch_all(Duration recently) {
  const bool are_many = ledger::crowd_of(peers_.size()) > 1;
  const Duration gap = std::ssize(peers_) * strain_.allowance() / ProbeQueue::probes_per_allowance;
  if (are_many && context_.runtime.now() - gap < all_watched_at_) {
    return;
  }
  all_watched_at_ = context_.runtime.now();
  for (const auto& [replica, peer] : peers_) {
    are_many ? watch_at_once(replica, recently) : watch(replica, recently);
  }
}

void Liveness::watch_all_at_once(Duration recently) {
  if (context_.runtime.now() - tick_period() / 2 < all_watched_at_) {
    return;
  }
  all_watched_at_ = context_.runtime.now();
  for (const auto& [replica, peer] : peers_) {
    watch_at_once(replica, std::max(recently, patience(replica.center)));
  }
}

void Liveness::look_for_strain(ReplicaId replica, Duration waited) {
  const Duration limit = patience(replica.center);
  if (nearly_exhausts(waited, limit, least_patience())) {
    const LatencyEstimate& round_trip = round_trips_.at(replica.center);
    const Duration unloaded = round_trip.samples > 0 ? round_trip.least : limit - least_patience();
    if (replica.center == context_.self.center || peers_.at(replica).reported) {
      strain_.note_late_replica(context_.runtime.now(), waited - unloaded);
    } else {
      strain_.note_late_link(replica.center, waited - unloaded);
    }
  }
}

void Liveness::heard(ReplicaId replica) {
  Peer& peer = peers_.at(replica);
  peer.heard_at = context_.runtime.now();
  if (peer.waiting_since && !peer.reported && !peer.was_down &&
      peer.heard_at - *peer.waiting_since > with_retransmission(round_trips_.at(replica.center))) {
    congestion_.note_late_reply(replica);
  }
  if (peer.waiting_since && (silent(replica) || nearly_exhausts(peer.heard_at - *peer.waiting_since,
                                                                patience(replica.center), least_patience()))) {
    distances_.revived(replica, peer.heard_at - *peer.waiting_since);
  }
  // Patience that grew to cover a slow link would have all wait for it.
  if (peer.waiting_since && !distances_.distant(replica)) {
    look_for_strain(replica, peer.heard_at - *peer.waiting_since);
  }
  const Instant answerable = peer.heard_at - round_trips_.at(replica.center).least;
  std::erase_if(peer.following, [&](Instant sent_at) { return sent_at <= answerable || silent(replica); });
  peer.waiting_since = peer.following.empty() ? std::nullopt : std::optional(peer.following.front());
  peer.reported = peer.starting = peer.was_down = false;
  if (silent_.erase(replica) > 0) {
    peer.revived_at = peer.heard_at;
    take_stock();
  }
}

void Liveness::watch_siblings(Duration recently) {
  for (const ReplicaId sibling : outbox_.siblings()) {
    const Duration period = std::max(recently, least_patience());
    watch(sibling, recently > Duration() && stands_by(sibling) ? standby_watched_times_less * period : period);
  }
}

// In a crowd a snapshot takes seconds, and a probe at every tick would be most of a member's messages.
void Liveness::follow_siblings(Duration period) {
  const Instant now = context_.runtime.now();
  if (const int crowd = ledger::crowd_of(peers_.size()); crowd > 1) {
    period = std::max(period, std::min(crowd * tick_period(), most_allowance));
  }
  for (const ReplicaId sibling : outbox_.siblings()) {
    if (Peer& peer = peers_.at(sibling); trusted(sibling) && now - peer.probed_at >= period) {
      peer.following.push_back(now);
      probe(sibling, {});
    }
  }
}

bool Liveness::reported_silent(ReplicaId replica) {
  Peer& peer = peers_.at(replica);
  if (peer.reported || replica == context_.self || peer.heard_at >= context_.runtime.now() - least_patience() / 2) {
    return false;
  }
  peer.reported = true;
  const bool is_news = mark_silent(replica);
  if (is_news && can_be_spared(replica)) {
    peer.probed_at = context_.runtime.now();
  } else if (is_news) {
    probe(replica, {});
  }
  return true;
}

bool Liveness::starting(ReplicaId replica) {
  peers_.at(replica).starting = peers_.at(replica).was_down = true;
  if (!mark_silent(replica)) {
    return false;
  }
  outbox_.count("starting_replica");
  take_stock();
  return true;
}

void Liveness::announce_change(std::span<const ReplicaId> to) {
  peer::RoundMessage message;
  message.mutable_probe_reply()->set_changed(true);
  message.mutable_probe_reply()->set_parted(parted());
  has_said_parted_ = has_said_parted_ && parted();
  message.mutable_probe_reply()->set_isolated(steps_aside());
  outbox_.send(to, std::move(message));
}

// Until it may do so again, only its replies say so. It is always so in a crowd, where overload has many step aside.
void Liveness::announce_change_if_due() {
  if (const Instant now = context_.runtime.now(); now >= may_announce_at_ && ledger::crowd_of(peers_.size()) == 1) {
    may_announce_at_ = now + stretched(announcement_gap);
    announce_change(context_.membership.replicas());
  }
}

// Bad news is believed. Good news counts only once a probe has shown that both directions work. But among many
// centers, one that has started is taken at its word, as it is by all that never missed it.
void Liveness::changed(ReplicaId replica, const peer::Probe& news) {
  peers_.at(replica).isolated |= news.isolated();
  peers_.at(replica).parted &= news.parted();
  peers_.at(replica).starting = false;
  in_doubt_.insert(replica);
  if (silent(replica) && peers_.at(replica).was_down && can_be_spared(replica) && !news.isolated()) {
    peers_.at(replica).waiting_since.reset();
    heard(replica);
    mark_lagging(replica);
  } else if (silent(replica)) {
    probe(replica, {});
  }
}

// The sibling has waited longer than this for that center, so a pause of the center itself is never vouched for.
// A strained sibling asks seldom, and the replies that its last question brought must still count.
bool Liveness::vouch_for(const Center& center, Instant last_asked_at) {
  const Instant now = context_.runtime.now();
  const Instant since =
      std::min(now - patience(center.id) / 2, last_asked_at > now - most_allowance ? last_asked_at : now);
  bool heard = false;
  for (const ReplicaId replica : context_.membership.replicas_of(center.id)) {
    heard = heard || (trusted(replica) && heard_at(replica) > since);
    watch(replica, {});
  }
  return heard && !lost(center);
}

// A replica that hears too few of its siblings is more likely the one at fault, and keeps its view to itself.
void Liveness::take_stock() {
  note_absences();
  const bool was_isolated = std::exchange(isolated_, parted() || !quorum_reachable() || !context_.has_room());
  if (!was_isolated && !context_.has_room()) {  // Its answers stay prompt, so nobody else would notice.
    announce_change_if_due();
  }
  for (const Center& center : context_.membership.centers) {
    if (lost(center)) {
      isolated_ |= lost_.try_emplace(center.id, context_.runtime.now()).first->second.vouched;
    } else {
      lost_.erase(center.id);
    }
  }
  report_siblings();
}

// Among many centers, only one sibling tells all, and only of a silence that they cannot see for themselves.
void Liveness::report_siblings() {
  const bool speaks_first = std::ranges::none_of(
      outbox_.siblings(), [this](ReplicaId sibling) { return sibling < context_.self && trusted(sibling); });
  std::vector<std::uint32_t> reported;
  std::vector<std::uint32_t> urgent;
  for (const ReplicaId sibling : outbox_.siblings()) {
    if (silent(sibling) && reachable(context_.membership.at(sibling.center))) {
      reported.push_back(sibling.index);
      if (!context_.has_many_centers() || (speaks_first && !peers_.at(sibling).was_down)) {
        urgent.push_back(sibling.index);
      }
    }
  }
  outbox_.report_silent(std::move(reported), urgent, allowances_between_reports * strain_.allowance());
}

// A probe that sat out a pause, ours or theirs, says nothing about the link, and would make us slow to notice the next
// pause. But if a whole center was asked and silent the link may be congested, and then the first reply counts.
bool Liveness::measures_the_link(ReplicaId replica, Instant sent_at) const {
  const Peer& peer = peers_.at(replica);
  if (replica == context_.self || sent_at < peer.revived_at || (woke_at_ && sent_at < *woke_at_) ||
      distances_.distant(replica)) {
    return false;
  }
  const bool in_time = !silent(replica) && context_.runtime.now() - sent_at <= patience(replica.center);
  return in_time || std::ranges::all_of(context_.membership.replicas_of(replica.center), [&](ReplicaId each) {
           const bool awaited = peers_.at(each).waiting_since || !outbox_.connected(each);
           return each == context_.self || (awaited && heard_at(each) <= sent_at);
         });
}

// Taking a replica for silent whenever a packet is lost would double its work, on a link that is short of room already.
void Liveness::look_for_loss(CenterId center, Duration waited) {
  const LatencyEstimate& round_trip = round_trips_.at(center);
  const bool resent = waited > round_trip.least + 150ms && waited < with_retransmission(round_trip);
  loss_credit_ = std::clamp(loss_credit_ + (resent ? -1 : credit_per_probe), -1.0, most_credit);
  if (resent && loss_credit_ < 0) {
    lossy_until_ = context_.runtime.now() + loss_remembered;
  }
}

void Liveness::time_reply(ReplicaId replica, Instant sent_at, Duration queued) {
  const Distances::Finding finding = distances_.replied(replica, sent_at, queued);
  if (finding.passing_delay > Duration()) {
    look_for_strain(replica, finding.passing_delay);
  }
  if (finding.is_late) {
    for (const ReplicaId each : context_.membership.replicas_of(replica.center)) {
      if (each == replica ? finding.wants_another : each != context_.self && peers_.at(each).probed_at < sent_at) {
        probe(each, {});
      }
    }
  }
}

void Liveness::note_opinion(ReplicaId replica, const peer::Probe& probe) {
  if (std::exchange(peers_.at(replica).finds_us_distant, probe.distant()) != probe.distant()) {
    in_doubt_.insert(replica);
    review_own_distance();
  }
}

// It cannot see that for itself, since all are equally far from it. Its siblings may not either, if only its links to
// other centers are slow, and would go on giving it batches.
void Liveness::review_own_distance() {
  const auto says_so = [this](ReplicaId each) { return peers_.at(each).finds_us_distant && outbox_.connected(each); };
  const auto can_stand_in = [this](ReplicaId each) { return outbox_.connected(each) && !peers_.at(each).isolated; };
  const bool is_distant = std::ranges::count_if(in_doubt_, says_so) >= witnesses_of_distance &&
                          std::ranges::count_if(outbox_.siblings(), can_stand_in) >= context_.center().majority();
  if (!std::exchange(distant_, is_distant) && is_distant) {
    outbox_.count("distant");
    announce_change_if_due();
  }
}

Instant Liveness::replied(ReplicaId replica, const peer::Probe& reply) {
  const Instant sent_at{microseconds(reply.sent_us())};
  if (replica.center != context_.self.center) {
    last_answered_sent_at_ = std::max(last_answered_sent_at_, std::min(sent_at, context_.runtime.now()));
  }
  if (measures_the_link(replica, sent_at)) {
    // With this cap one sample at most doubles the patience.
    const Duration sample = std::clamp(context_.runtime.now() - sent_at, Duration{}, patience(replica.center));
    round_trips_.at(replica.center).add(sample);
  }
  if (const auto since = peers_.at(replica).waiting_since; since && !distances_.surely_distant(replica)) {
    look_for_loss(replica.center, context_.runtime.now() - *since);
  }
  heard(replica);
  time_reply(replica, sent_at, std::clamp<microseconds>(microseconds(reply.queued_us()), {}, 1h));
  note_opinion(replica, reply);
  peers_.at(replica).isolated = reply.isolated() || reply.parted();
  if (!std::exchange(peers_.at(replica).parted, reply.parted()) && reply.parted()) {
    probe_center(replica.center);
  }
  in_doubt_.insert(replica);
  for (const std::uint32_t center : reply.centers()) {
    if (const auto found = lost_.find(CenterId{center});
        found != lost_.end() && !std::exchange(found->second.vouched, true)) {
      const bool was_isolated = isolated_;
      take_stock();
      if (!was_isolated) {
        announce_change_if_due();
      }
    }
  }
  // Counting from the probe's departure, the word only ever ages as it is passed on.
  outbox_.note_progress_elsewhere(std::min(sent_at, context_.runtime.now()) - microseconds(reply.stalled_us()));
  return sent_at;
}

void Liveness::mark_lagging(ReplicaId replica) {
  peers_.at(replica).lagging_until = context_.runtime.now() + lagging_for;
}

// Among many centers, a sibling that takes over fetches all equivalents again.
bool Liveness::may_share_cores() const {
  return !context_.peers.reaches_far() ||
         (context_.has_many_centers() && context_.on_one_machine.contains(context_.self.center));
}

// Replicas that share cores are each held up now and then. So only what lasts counts among them.
bool Liveness::is_held_up() const {
  return may_share_cores() ? strain_.fitful_share() > held_up_from : strain_.held_up();
}

bool Liveness::is_starved() const {
  return may_share_cores() ? strain_.fitful_share() > (sluggish_ ? held_up_from : starved_from)
                           : strain_.runs_in_fits();
}

// A replica that runs in fits answers every probe in time, but keeps all waiting in between. Stepping aside helps only
// if the cause is its own: if a sibling is held up too, it is a load that they share.
void Liveness::review_sluggishness() {
  const bool alone = std::ranges::none_of(
      outbox_.siblings(), [this](ReplicaId sibling) { return trusted(sibling) && peers_.at(sibling).held_up; });
  const bool was = std::exchange(sluggish_, is_starved() && alone && !outbox_.siblings().empty());
  if (sluggish_ && !was) {
    outbox_.count("sluggish");
    announce_change_if_due();
  }
}

// Round trips from before peers became far, or near, would mislead: the least of them for good.
void Liveness::follow_routes() {
  const std::pair reach(context_.peers.reaches_far(), context_.intra_center.reaches_far());
  if (std::exchange(reach_, reach) != reach) {
    std::ranges::fill(round_trips_ | std::views::values, LatencyEstimate());
  }
}

void Liveness::tick(Duration stalled, Duration idle) {
  follow_routes();
  load_ += ((context_.peers.reaches_far() ? 0 : context_.runtime.load()) - load_) / 4;
  strain_.set_floor(context_.peers.reaches_far() ? Duration() : std::ssize(peers_) * allowance_per_near_peer);
  strain_.tick(context_.runtime.now(), tick_period(), stalled, idle);
  strain_.allow_for(context_.peers.backlog());  // A probe that has yet to leave cannot be answered.
  review_sluggishness();
  review_own_distance();
  send_queued_probes();
  if (std::exchange(was_stalled_, stalled > long_pause) && was_stalled_) {
    starved_at_ = context_.runtime.now();
  }
  if (stalled > long_pause) {
    woke_at_ = context_.runtime.now();
    paused_at_ = *woke_at_ - stalled;
  }
  for (const ReplicaId replica : in_doubt_) {
    Peer& peer = peers_.at(replica);
    if (stalled > Duration::zero()) {
      peer.following.clear();
    }
    if (peer.waiting_since) {
      peer.waiting_since = std::min(*peer.waiting_since + stalled, context_.runtime.now());
    }
    review(replica, peer);
  }
  std::erase_if(in_doubt_, [this](ReplicaId replica) {
    return !peers_.at(replica).waiting_since && !is_followed_up(replica) && !silent(replica);
  });
  take_stock();
  if (has_said_parted_ && !parted()) {
    announce_change_if_due();
  }
  // Only a sibling can tell whether a center is away, or this replica's links to it.
  if (std::ranges::any_of(lost_ | std::views::values, [this](const Loss& loss) {
        return !loss.vouched && context_.runtime.now() - loss.since < most_patience;
      })) {
    for (const ReplicaId sibling : outbox_.siblings()) {
      watch(sibling, is_crowded() ? least_patience() : Duration());
    }
  }
}

void Liveness::rest() {
  if (outbox_.has_progressed()) {
    congestion_.note_end_of_snapshot();
  }
  load_ = 0;
  queued_probes_.clear();
  all_watched_at_ = Instant::min();
  absences_.clear();
  for (auto& [replica, peer] : peers_) {
    peer.waiting_since.reset();
    peer.following.clear();
  }
}

bool Liveness::can_be_spared(ReplicaId replica) const {
  return context_.has_many_centers() && replica.center != context_.self.center &&
         reachable(context_.membership.at(replica.center));
}

// One that is starting will say when it is ready. Among many centers probes only hold it up, so they are kept for the
// case that its word is lost, unless its center cannot do without it. Those that all have been told of share one
// period.
Duration Liveness::period_while_silent(ReplicaId replica) const {
  const Peer& peer = peers_.at(replica);
  const Duration usual = stretched(silent_probe_period);
  if (!(peer.was_down || peer.reported) || !can_be_spared(replica)) {
    return usual;
  }
  const Duration longest = std::max(usual, context_.deadline / 2);
  return peer.starting ? longest : std::min(usual * std::ssize(silent_), longest);
}

// A crowd's messages share their queues. So a silence says little until a later probe has come back, and
// behind a congested link not even then.
bool Liveness::may_be_queued(ReplicaId replica, Instant sent_at) const {
  const Duration waited = context_.runtime.now() - sent_at;
  return ledger::crowd_of(peers_.size()) > 1 && replica.center != context_.self.center && outbox_.connected(replica) &&
         waited < context_.deadline / 8 &&
         (congested(replica.center) || (last_answered_sent_at_ < sent_at && waited < 4 * patience(replica.center)));
}

bool Liveness::is_followed_up(ReplicaId replica) const {
  return peers_.at(replica).isolated || peers_.at(replica).finds_us_distant || distances_.distant(replica);
}

void Liveness::review(ReplicaId replica, Peer& peer) {
  peer.was_down = peer.was_down || !outbox_.connected(replica);
  if (!peer.waiting_since && !silent(replica)) {
    // The allowance also grows while this replica's own links are slow, and fades long after they have recovered.
    // That is no reason to keep work from one that answers. Only a crowd, or a shortage of CPU, makes probes dear.
    const bool are_probes_dear = ledger::crowd_of(peers_.size()) > 1 || strain_.held_up();
    const Duration period = are_probes_dear ? stretched(silent_probe_period) : silent_probe_period;
    if (is_followed_up(replica) && context_.runtime.now() - peer.probed_at > period) {
      probe(replica, {});
    }
    return;
  }
  const Instant now = context_.runtime.now();
  const Duration limit =
      patience(replica.center) + (distances_.surely_distant(replica) ? distances_.last_delay(replica) : Duration());
  if (!silent(replica) && now - *peer.waiting_since > limit / 2) {
    // Should it turn out silent, we will already know which sibling can stand in.
    for (const ReplicaId sibling : context_.membership.replicas_of(replica.center)) {
      watch(sibling, now - *peer.waiting_since);
    }
  }
  if (!silent(replica) && may_be_queued(replica, *peer.waiting_since)) {
    return;
  }
  if (!silent(replica) && now - *peer.waiting_since > limit) {
    mark_silent(replica);
    outbox_.count("silent_replica");
  }
  if (now - peer.probed_at > (silent(replica) ? period_while_silent(replica) : limit / 2)) {
    probe(replica, {});
  }
}

}  // namespace tieline::messaging
