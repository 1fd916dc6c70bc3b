#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "messaging/congestion.hpp"
#include "messaging/distances.hpp"
#include "messaging/outbox.hpp"
#include "messaging/probe_queue.hpp"
#include "messaging/strain.hpp"

namespace tieline::messaging {

/// A running mean of durations and of their distance from it.
struct LatencyEstimate {
  Duration mean{};
  Duration spread{};
  Duration least{};
  int samples = 0;

  void add(Duration sample);
};

/// Which replicas answer. Only a reply counts as a sign of life, since it shows that both directions work. Whatever
/// this concludes steers where work goes and who is listed as missing, and never a result.
class Liveness {
 public:
  Liveness(const Context& context, Outbox& outbox);
  Liveness(const Liveness&) = delete;
  Liveness& operator=(const Liveness&) = delete;

  /// How long a probe to that center may go unanswered. It follows the measured round trip.
  [[nodiscard]] Duration patience(CenterId center) const;
  /// The mean one to the center that is furthest away.
  [[nodiscard]] Duration longest_round_trip() const;
  /// How often `tick` is due.
  [[nodiscard]] Duration tick_period() const;
  /// No replica is silent or isolated, and no reply is overdue.
  [[nodiscard]] bool is_calm() const;
  /// See Strain::stretched.
  [[nodiscard]] Duration stretched(Duration wait) const { return strain_.stretched(wait); }
  /// The time between probes of a wait of this age. It grows, so that a saturated machine sees few probes, but stays
  /// short enough for word of progress to go round before anyone takes the solve for stalled.
  [[nodiscard]] Duration probe_period(Duration age) const;
  /// Connected, and not silent. A silent replica stays so from one snapshot to the next, until it replies.
  [[nodiscard]] bool trusted(ReplicaId replica) const;
  /// Trusted, and not distant (see Distances). This replica is distant if several others say so.
  [[nodiscard]] bool prompt(ReplicaId replica) const;
  /// Prompt, and has not said that it is isolated. One that is isolated itself can do no better, and ignores that.
  [[nodiscard]] bool fit(ReplicaId replica) const;
  /// Trusted, and has not said that it is isolated, whether this replica is or not.
  [[nodiscard]] bool is_well_connected(ReplicaId replica) const;
  /// This replica reaches no majority of its own center or of the centers, or none of a center that a sibling reaches.
  /// Or its ledger has stopped for want of a disk. It answers probes, but cannot finish work.
  [[nodiscard]] bool isolated() const { return isolated_; }
  /// What it replies to probes: it is isolated or distant, or it alone in its center is held up so often that its
  /// siblings do its work sooner.
  [[nodiscard]] bool steps_aside() const { return isolated_ || distant_ || sluggish_; }
  /// Of this center: another replica is its one worker, and takes all the batches.
  [[nodiscard]] bool stands_by(ReplicaId replica) const;
  [[nodiscard]] bool stands_by() const { return stands_by(context_.self); }
  /// Down, or silent for much longer than a busy machine explains.
  [[nodiscard]] bool gone(ReplicaId replica) const;
  /// Silent on a crowded machine, and not yet for long enough to begin its batches again.
  [[nodiscard]] bool worth_awaiting(ReplicaId replica) const;
  /// See Congestion.
  [[nodiscard]] bool congested(CenterId center) const { return congestion_.reaches(center); }
  /// It lately lost a race with a sibling, or declined work.
  [[nodiscard]] bool lagging(ReplicaId replica) const;
  /// Whether `replica` has replied since `silent` stopped. If not, their center or the way to it may be the cause.
  [[nodiscard]] bool outlived(ReplicaId replica, ReplicaId silent) const;
  /// A majority of its replicas is trusted.
  [[nodiscard]] bool reachable(const Center& center) const;
  [[nodiscard]] bool quorum_reachable() const;
  /// It is reachable, and not all of its replicas say that they have lost each other.
  [[nodiscard]] bool present(const Center& center) const;
  /// Some trusted replica of it hears a majority of the others.
  [[nodiscard]] bool has_spokesman(const Center& center) const;
  /// It is not present, and failing hubs do not explain that.
  [[nodiscard]] bool away(const Center& center) const;
  /// Nor does a moment's overload.
  [[nodiscard]] bool surely_away(const Center& center) const;
  /// It is away, and has not been present from that time on.
  [[nodiscard]] bool away_since(const Center& center, Instant time) const;
  /// It was away already when this replica's last long pause began.
  [[nodiscard]] bool away_before_pause(const Center& center) const { return away_since(center, paused_at_); }
  /// It is away, and no sibling says otherwise.
  [[nodiscard]] bool known_down(const Center& center) const;
  /// Failing hubs may be why it has not been heard from.
  [[nodiscard]] bool untried(const Center& center) const;
  /// This center's replicas talk over a wide-area link, where bytes cost more than computing them again.
  [[nodiscard]] bool siblings_far() const;
  [[nodiscard]] Instant heard_at(ReplicaId replica) const { return peers_.at(replica).heard_at; }
  /// When this replica itself last came out of a long pause.
  [[nodiscard]] std::optional<Instant> woke_at() const { return woke_at_; }

  /// When it last ran, but far behind. A pause makes one tick late, and a shortage of CPU one after the other.
  [[nodiscard]] Instant starved_at() const { return starved_at_; }
  /// A majority of it still replies, though perhaps far too late to be trusted. A paused replica sends nothing.
  [[nodiscard]] bool is_slow(const Center& center) const;

  /// Also asks whether the requests with these nonces are being served. A probe of another center waits for its turn,
  /// and the wait for its reply starts when it leaves.
  void probe(ReplicaId replica, std::span<const std::uint64_t> nonces);
  /// Those of its replicas that are not probed anyway, as silent or parted.
  void probe_center(CenterId center);
  void answer(ReplicaId from, const peer::Probe& probe);
  /// Probes, unless a probe is under way or the replica has replied within `recently`.
  void watch(ReplicaId replica, Duration recently);
  /// The same, out of turn. For the one replica that a whole snapshot waits for.
  void watch_at_once(ReplicaId replica, Duration recently);
  void watch_all(Duration recently);
  /// The same, out of turn. For the few replicas of a crowd that do so for all.
  void watch_all_at_once(Duration recently);
  void watch_siblings(Duration recently);
  /// Probes each sibling every `period`, without waiting for replies, so that its silence counts from when it began.
  void follow_siblings(Duration period);
  void heard(ReplicaId replica);
  /// One of its own siblings says that it is silent. False if that is no news.
  bool reported_silent(ReplicaId replica);
  /// It says itself that it takes no part yet. False if that is no news.
  bool starting(ReplicaId replica);
  /// Tells of a change that others would otherwise learn of only at their next probe.
  void announce_change(std::span<const ReplicaId> to);
  void changed(ReplicaId replica, const peer::Probe& news);
  /// Gives the time at which the probe was sent.
  Instant replied(ReplicaId replica, const peer::Probe& reply);
  void mark_lagging(ReplicaId replica);
  /// Whether this center's list is so long that it divides its batches even on one machine.
  void set_divides_batches(bool divides) { divides_batches_ = divides; }
  [[nodiscard]] bool divides_batches() const { return divides_batches_; }

  /// `stalled` is the time for which this replica did not run, which it must not hold against others. See Strain::tick.
  void tick(Duration stalled, Duration idle);
  /// Ticks stop while there is nothing to do.
  void rest();

 private:
  struct Peer {
    Instant heard_at = Instant::min();
    Instant revived_at = Instant::min();
    Instant probed_at{};
    Instant asked_to_vouch_at = Instant::min();
    std::optional<Instant> waiting_since;  ///< The first probe since the last reply.
    std::vector<Instant> following;        ///< When the probes of `follow_siblings` left that may be under way.
    Instant lagging_until = Instant::min();
    bool reported = false;  ///< As silent, by a sibling that hears a majority of its center.
    bool isolated = false;
    bool parted = false;
    bool starting = false;
    bool was_down = false;  ///< It has been disconnected, or starting, since its last reply.
    bool held_up = false;   ///< A sibling, by its own word.
    bool finds_us_distant = false;
  };

  /// Another center, with no trusted replica but an isolated minority.
  struct Loss {
    Instant since;
    bool vouched = false;  ///< A sibling still hears it.
  };

  /// Of a center that is not present.
  struct Absence {
    Instant since;
    bool is_proven = false;  ///< It has lasted while the hubs worked.
  };

  [[nodiscard]] bool parted() const { return !reachable(context_.center()); }
  [[nodiscard]] bool silent(ReplicaId replica) const { return silent_.contains(replica); }
  /// False if it was already.
  bool mark_silent(ReplicaId replica);
  [[nodiscard]] Duration least_patience() const;
  /// What this replica's own shortage of CPU or bandwidth may add to a round trip.
  [[nodiscard]] Duration queueing() const;
  [[nodiscard]] bool is_crowded() const { return strain_.floor() > Strain::least_allowance; }
  [[nodiscard]] bool measures_the_link(ReplicaId replica, Instant sent_at) const;
  /// Only a further probe shows when its trouble, or its opinion of this replica, is over.
  [[nodiscard]] bool is_followed_up(ReplicaId replica) const;
  void time_reply(ReplicaId replica, Instant sent_at, Duration queued);
  void note_opinion(ReplicaId replica, const peer::Probe& probe);
  void review_own_distance();
  [[nodiscard]] bool lost(const Center& center) const;
  /// For a sibling that has lost that center: whether it has just been heard here. Probes it for the next time.
  bool vouch_for(const Center& center, Instant last_asked_at);
  void follow_routes();
  void take_stock();
  void report_siblings();
  /// Among many centers: its own can do without it.
  [[nodiscard]] bool can_be_spared(ReplicaId replica) const;
  void note_absences();
  [[nodiscard]] bool may_be_present(const Center& center) const;
  void announce_change_if_due();
  void review_sluggishness();
  [[nodiscard]] bool may_share_cores() const;
  [[nodiscard]] bool is_held_up() const;
  [[nodiscard]] bool is_starved() const;
  [[nodiscard]] bool needs_probe(ReplicaId replica, Duration recently) const;
  void send_probe(ReplicaId replica, std::span<const std::uint64_t> nonces);
  void send_queued_probes();
  void look_for_strain(ReplicaId replica, Duration waited);
  void look_for_loss(CenterId center, Duration waited);
  [[nodiscard]] bool may_be_queued(ReplicaId replica, Instant sent_at) const;
  void review(ReplicaId replica, Peer& peer);
  [[nodiscard]] Duration period_while_silent(ReplicaId replica) const;

  const Context& context_;
  Outbox& outbox_;
  Strain strain_;
  Congestion congestion_;
  Distances distances_;
  ProbeQueue queued_probes_;
  boost::container::flat_map<ReplicaId, Peer> peers_;
  /// All that are awaited, silent or followed up, and some that were. A tick visits no others.
  std::set<ReplicaId> in_doubt_;
  boost::container::flat_set<ReplicaId> silent_;
  boost::container::flat_map<CenterId, LatencyEstimate> round_trips_;
  std::pair<bool, bool> reach_;  ///< Whether some peer, and some sibling, was far when those were measured.
  double load_ = 0;              ///< Of this machine, smoothed, unless the peers are far.
  double loss_credit_ = 1;
  Instant lossy_until_ = Instant::min();
  std::optional<Instant> woke_at_;
  std::map<CenterId, Loss> lost_;
  std::map<CenterId, Absence> absences_;
  Instant paused_at_ = Instant::min();
  Instant starved_at_ = Instant::min();
  bool was_stalled_ = false;
  bool divides_batches_ = false;
  bool has_said_parted_ = false;
  bool isolated_ = false;
  bool distant_ = false;
  bool sluggish_ = false;
  Instant last_answered_sent_at_ = Instant::min();  ///< Of the probes to other centers.
  Instant all_watched_at_ = Instant::min();
  Instant may_announce_at_ = Instant::min();
};

}  // namespace tieline::messaging
