#include "round/round.hpp"

#include <algorithm>
#include <map>

#include "round/snapshot_round.hpp"

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

/// A tick that comes this much too late shows that this replica itself did not run.
constexpr Duration tick_slack = 30ms;
/// Beyond this, only this center's own submissions open a round.
constexpr std::size_t most_rounds = 4096;
constexpr std::size_t most_prepared = 3;
/// Of the lowest IDs that still need one, and of the highest. Without a quorum only a few are surveyed for.
constexpr int most_inquiries = 512;
constexpr int few_inquiries = 8;
constexpr Duration catch_up_period = 100ms;
constexpr Duration overdue_catch_up_period = 2s;
/// Replicas register a model one after the other, so that the first usually spares the rest.
constexpr Duration registration_turn = 2s;

std::optional<SnapshotId> subject(const peer::Record& record) {
  if (record.has_published()) {
    return SnapshotId{record.published().snapshot()};
  }
  return record.has_incomplete() ? std::optional(SnapshotId{record.incomplete().snapshot()}) : std::nullopt;
}

std::optional<Digest> seal_of(CenterId center, const peer::Record& record) {
  const auto& areas = record.published().areas();
  const auto area = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  return area == areas.end() ? std::nullopt : Digest::from_bytes(area->seal());
}

/// The sender of these waits for the snapshot's outcome, and would go on asking.
bool awaits_outcome(const peer::RoundMessage& message) {
  return message.has_want_announcement() || message.has_combine() || message.has_inquiry();
}

class ReplicaRounds final : public Rounds {
 public:
  ReplicaRounds(Context context, Events events) : site_(std::move(context), std::move(events)), scope_(site_.runtime) {}
  ReplicaRounds(const ReplicaRounds&) = delete;
  ReplicaRounds& operator=(const ReplicaRounds&) = delete;
  ~ReplicaRounds() override { site_.closing = true; }

  void start() override {
    started_ = true;
    site_.liveness.announce_change();
    site_.started_at = site_.runtime.now();
    if (const auto latest = site_.ledger.latest_published()) {
      latest_published_ = *subject(latest->record);
    }
    for (const Task& task : std::exchange(before_start_, {})) {
      task();
    }
  }

  void receive(ReplicaId from, peer::RoundMessage message) override {
    note_running();
    if (!site_.membership.has(from) || !(message.has_probe_reply() ? started_ : takes_part(from))) {
      return;
    }
    for (const std::uint32_t index : message.silent_siblings()) {
      if (site_.membership.has({from.center, index}) && site_.liveness.reported_silent({from.center, index})) {
        scope_.after({}, [this] { review(); });
      }
    }
    const SnapshotId snapshot{message.snapshot()};
    if (message.has_probe()) {
      site_.liveness.answer(from, message.probe());
    } else if (message.probe_reply().starting()) {
      if (site_.liveness.starting(from)) {
        review();
      }
    } else if (message.probe_reply().changed()) {
      site_.liveness.changed(from, message.probe_reply().isolated());
    } else if (message.has_probe_reply()) {
      site_.calls.probe_replied(from, message.probe_reply());
    } else if (message.has_request()) {
      center::Request request;
      *request.mutable_common() = std::move(*message.mutable_request());
      serve(from, std::move(request));
    } else if (message.has_response()) {
      center::Response response;
      *response.mutable_common() = std::move(*message.mutable_response());
      site_.calls.receive(from, std::move(response));
    } else if (message.has_decided()) {
      site_.liveness.heard(from);
      if (rounds_.contains(snapshot)) {
        catch_up(catch_up_period);
      }
    } else if (SnapshotRound* round = open(snapshot, rounds_.size() < most_rounds)) {
      round->receive(from, std::move(message));
    } else if (awaits_outcome(message)) {
      tell_decided(from, snapshot);
    }
  }

  void receive(ReplicaId from, center::IntraCenterMessage message) override {
    note_running();
    if (message.has_common()) {
      receive(from, std::move(*message.mutable_common()));
    } else if (!site_.membership.has(from) || !takes_part(from)) {
      return;
    } else if (message.has_request()) {
      serve(from, std::move(*message.mutable_request()));
    } else if (message.has_response()) {
      site_.calls.receive(from, std::move(*message.mutable_response()));
    } else if (SnapshotRound* round = open(SnapshotId{message.snapshot()}, rounds_.size() < most_rounds)) {
      round->receive(from, std::move(message));
    }
  }

  void confirmed(SnapshotId snapshot, const Digest& submission) override {
    if (!started_) {
      before_start_.emplace_back([this, snapshot, submission] { confirmed(snapshot, submission); });
    } else if (SnapshotRound* round = open_or_settle(snapshot)) {
      round->confirmed(submission);
      if (std::ranges::count_if(rounds_, [](const auto& each) { return !each.second.over(); }) <= most_prepared) {
        round->prepare();
      }
    }
  }

  void unconfirmed(SnapshotId snapshot) override {
    if (started_) {
      open_or_settle(snapshot);
    } else {
      before_start_.emplace_back([this, snapshot] { open_or_settle(snapshot); });
    }
  }

  void model(const Digest& model) override {
    if (!started_) {
      before_start_.emplace_back([this, model] { this->model(model); });
      return;
    }
    // Ordering a model takes longer than solving a snapshot of it. Of several that come at once, the last is readied.
    newest_model_ = model;
    scope_.after({}, [this] { site_.model_cache.load(newest_model_, [](const auto&) {}); });
    peer::Record record;
    record.mutable_model_registered()->set_center(raw(site_.self.center));
    record.mutable_model_registered()->set_model(model.bytes());
    scope_.after(site_.self.index * registration_turn, [this, record] { site_.ledger.propose(record); });
  }

  void rebuild(SnapshotId snapshot, store::Rebuilt done) override {
    const auto found = rounds_.find(snapshot);
    found == rounds_.end() ? done(nullptr) : found->second.rebuild(std::move(done));
  }

  void decided(const ledger::Entry& entry) override {
    const auto snapshot = subject(entry.record);
    // What the store takes to be undecided at the start, it reports, and that is settled then.
    if (!snapshot || !started_) {
      return;
    }
    site_.store.settle(*snapshot, seal_of(site_.self.center, entry.record));
    if (const auto round = rounds_.extract(*snapshot); round && site_.events.finished) {
      site_.events.finished(round.mapped().decided());
    }
    if (entry.record.has_published()) {
      latest_published_ = *snapshot;
      std::for_each(rounds_.begin(), rounds_.lower_bound(*snapshot), [](auto& lower) { lower.second.supersede(); });
    }
    // The entries that follow at once may decide the next snapshot too.
    scope_.after({}, [this] { choose(); });
  }

  [[nodiscard]] std::optional<Pending> pending(SnapshotId snapshot) const override {
    const auto found = rounds_.find(snapshot);
    return found == rounds_.end() ? std::nullopt : std::optional(found->second.pending());
  }

  [[nodiscard]] std::vector<Pending> all_pending() const override {
    std::vector<Pending> all;
    all.reserve(rounds_.size());
    for (const auto& [snapshot, round] : rounds_) {
      all.push_back(round.pending());
    }
    return all;
  }

  [[nodiscard]] bool seems_silent(ReplicaId replica) const override { return !site_.liveness.trusted(replica); }

 private:
  /// A starting replica has its links up, so it must say that it takes no part, or others would wait for it. So must
  /// one that has to start again under an amendment, which it cannot do while its disk is full or hangs.
  bool takes_part(ReplicaId asker) {
    const bool is_starting = !started_ || site_.ledger.superseded();
    if (is_starting) {
      peer::RoundMessage message;
      message.mutable_probe_reply()->set_starting(true);
      site_.outbox.send(asker, std::move(message));
    }
    return !is_starting;
  }

  /// Null if the snapshot is decided. The first word of a snapshot starts its deadline clock.
  SnapshotRound* open(SnapshotId snapshot, bool may_create) {
    if (const auto found = rounds_.find(snapshot); found != rounds_.end()) {
      return &found->second;
    }
    if (!may_create || raw(snapshot) == 0 || site_.ledger.outcome(snapshot)) {
      return nullptr;
    }
    SnapshotRound& round = rounds_.try_emplace(snapshot, site_, snapshot, [this] { choose(); }).first->second;
    if (snapshot < latest_published_) {
      round.supersede();
    }
    site_.liveness.watch_siblings({});
    if (!tick_due_at_) {
      schedule_tick();
    }
    return &round;
  }

  /// For a snapshot that the store takes to be undecided.
  SnapshotRound* open_or_settle(SnapshotId snapshot) {
    SnapshotRound* round = open(snapshot, true);
    if (const auto outcome = round == nullptr ? site_.ledger.outcome(snapshot) : std::nullopt) {
      site_.store.settle(snapshot, seal_of(site_.self.center, outcome->record));
    }
    return round;
  }

  std::map<SnapshotId, SnapshotRound>::reverse_iterator highest_solvable() {
    return std::find_if(rounds_.rbegin(), rounds_.rend(), [](const auto& each) { return each.second.solvable(); });
  }

  /// The snapshot in hand finishes first. Then the highest that all have announced starts, and overtakes the others.
  void choose() {
    if (const auto found = rounds_.find(in_hand_); found != rounds_.end() && found->second.solvable()) {
      return;
    }
    const auto next = highest_solvable();
    if (next == rounds_.rend()) {
      return;
    }
    in_hand_ = next->first;
    next->second.begin();
    std::for_each(std::next(next), rounds_.rend(), [](auto& lower) {
      if (lower.second.solvable() && !lower.second.under_way()) {
        lower.second.supersede();
      }
    });
  }

  void serve(ReplicaId from, center::Request request) {
    const SnapshotId snapshot{request.common().stamp().snapshot()};
    if (SnapshotRound* round = open(snapshot, rounds_.size() < most_rounds)) {
      if (const Asked asked = site_.outbox.take(from, std::move(request))) {
        round->serve(asked);
      }
    } else {
      tell_decided(from, snapshot);
    }
  }

  void tell_decided(ReplicaId replica, SnapshotId snapshot) {
    peer::RoundMessage message = about(snapshot);
    message.mutable_decided();
    site_.outbox.send(replica, std::move(message));
  }

  void catch_up(Duration period) {
    if (site_.runtime.now() - period >= caught_up_at_) {
      caught_up_at_ = site_.runtime.now();
      site_.ledger.catch_up();
    }
  }

  void schedule_tick() {
    tick_due_at_ = site_.runtime.now() + site_.liveness.tick_period();
    scope_.after(site_.liveness.tick_period(), [this] { tick(); });
  }

  void note_running() {
    const Instant now = site_.runtime.now();
    const Instant idle_since = std::max(std::exchange(ran_at_, now), tick_due_at_.value_or(now));
    interrupted_ = interrupted_ || now - idle_since > tick_slack;
  }

  void tick() {
    note_running();
    const bool interrupted = std::exchange(interrupted_, false);
    const Duration delay = site_.runtime.now() - *tick_due_at_;
    if (!rounds_.empty()) {
      site_.liveness.tick(delay > tick_slack ? delay : Duration{}, interrupted);
    }
    review();
    if (rounds_.empty()) {
      tick_due_at_.reset();
      site_.liveness.rest();
    } else {
      schedule_tick();
    }
  }

  void review() {
    const bool quorum_reachable = site_.liveness.quorum_reachable();
    const int most = quorum_reachable ? most_inquiries : few_inquiries;
    bool any_ended = false;
    int inquiries = 0;
    auto higher = std::ssize(rounds_);
    const auto next = highest_solvable();
    const auto [next_id, next_deadline] =
        next == rounds_.rend() ? std::pair<SnapshotId, Instant>() : std::pair(next->first, next->second.deadline());
    for (auto& [snapshot, round] : rounds_) {
      // A backlog is cleared from both ends, since clients wait for the newest.
      const bool near_an_end = --higher < few_inquiries || inquiries < most;
      round.tick({.quorum_reachable = quorum_reachable,
                  .may_inquire = near_an_end,
                  .next_deadline = snapshot < next_id ? std::optional(next_deadline) : std::nullopt});
      any_ended = any_ended || round.over();
      inquiries += round.over() && !round.refusal_proposed() ? 1 : 0;
    }
    if (any_ended) {
      catch_up(overdue_catch_up_period);
    }
    choose();
    site_.calls.tick();
    site_.outbox.forget_abandoned();
  }

  Site site_;
  bool started_ = false;
  std::vector<Task> before_start_;
  std::map<SnapshotId, SnapshotRound> rounds_;
  Digest newest_model_;
  SnapshotId in_hand_{};
  SnapshotId latest_published_{};
  std::optional<Instant> tick_due_at_;  ///< Unset while there is no round, so an idle replica sleeps.
  Instant ran_at_;
  bool interrupted_ = false;  ///< Nothing has run for a while, although a tick was due.
  Instant caught_up_at_ = Instant::min();
  Scope scope_;
};

}  // namespace

std::unique_ptr<Rounds> Rounds::create(Context context, Events events) {
  return std::make_unique<ReplicaRounds>(std::move(context), std::move(events));
}

}  // namespace tieline::round
