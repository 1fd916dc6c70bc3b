#include "round/round.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "round/pace.hpp"
#include "round/snapshot_round.hpp"
#include "round/upkeep.hpp"

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

/// Beyond this, only this center's own submissions open a round.
constexpr std::size_t most_rounds = 4096;
constexpr std::size_t most_prepared = 3;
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

Pace::Ending ending_in(const peer::Record& record) {
  if (record.has_published()) {
    return Pace::Ending::published;
  }
  return record.incomplete().reason() == peer::REASON_SUPERSEDED ? Pace::Ending::superseded : Pace::Ending::refused;
}

/// The sender of these waits for the snapshot's outcome, and would go on asking.
bool awaits_outcome(const peer::RoundMessage& message) {
  return message.has_want_announcement() || message.has_combine() || message.has_inquiry();
}

class ReplicaRounds final : public Rounds {
 public:
  ReplicaRounds(Context context, Events events)
      : site_(std::move(context), std::move(events), handlers()), scope_(site_.runtime) {}
  ReplicaRounds(const ReplicaRounds&) = delete;
  ReplicaRounds& operator=(const ReplicaRounds&) = delete;
  ~ReplicaRounds() override { site_.closing = true; }

  [[nodiscard]] SolveHost& host() override { return site_; }
  void attach(OtherJobs jobs) override { other_jobs_ = std::move(jobs); }

  [[nodiscard]] bool is_solving() const override {
    return std::ranges::any_of(rounds_, [](const auto& each) { return each.second.needs_threads(); }) &&
           std::ranges::all_of(site_.membership.centers,
                               [this](const Center& center) { return site_.liveness.present(center); });
  }

  void start() override {
    started_ = true;
    site_.agreed_settings = settings_digest(site_.membership, site_.settings);
    site_.start();
    site_.started_at = site_.runtime.now();
    if (const auto latest = site_.ledger.latest_published()) {
      latest_published_ = *subject(latest->record);
    }
    for (const Task& task : std::exchange(before_start_, {})) {
      task();
    }
  }

  void receive(ReplicaId from, peer::RoundMessage message) override { site_.receive(from, std::move(message)); }
  void receive(ReplicaId from, center::IntraCenterMessage message) override { site_.receive(from, std::move(message)); }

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
    if (*snapshot == in_hand_) {
      pace_.ended(site_.runtime.now(), ending_in(entry.record));
    }
    if (const auto round = rounds_.extract(*snapshot); round && site_.events.finished) {
      site_.events.finished(round.mapped().decided());
    }
    if (entry.record.has_published()) {
      latest_published_ = *snapshot;
      std::for_each(rounds_.begin(), rounds_.lower_bound(*snapshot),
                    [](auto& lower) { lower.second.supersede(Overtaker::published); });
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

  [[nodiscard]] bool seems_silent(ReplicaId replica) const override { return !site_.liveness.prompt(replica); }

 private:
  /// A replica that has to start again under an amendment cannot do so while its disk is full or hangs. It takes no
  /// part meanwhile.
  Site::Handlers handlers() {
    return {
        .takes_part = [this] { return started_ && !site_.ledger.superseded(); },
        .is_open = [this](SnapshotId snapshot) { return raw(snapshot) == 0 || open_for_others(snapshot) != nullptr; },
        .serve =
            [this](const Asked& asked) {
              const SnapshotId snapshot{asked->message.common().stamp().snapshot()};
              raw(snapshot) == 0 ? other_jobs_.serve(asked) : rounds_.at(snapshot).serve(asked);
            },
        .from_peer = [this](ReplicaId from, peer::RoundMessage message) { take(from, std::move(message)); },
        .from_sibling = [this](ReplicaId from, center::IntraCenterMessage message) { take(from, std::move(message)); },
        .has_work =
            [this] { return !rounds_.empty() || other_jobs_.has_work() || site_.runtime.now() < site_.awake_until; },
        .review = [this] { review(); }};
  }

  void take(ReplicaId from, peer::RoundMessage message) {
    const SnapshotId snapshot{message.snapshot()};
    if (message.has_decided()) {
      if (rounds_.contains(snapshot)) {
        catch_up(catch_up_period);
      }
    } else if (SnapshotRound* round = open_for_others(snapshot)) {
      const bool gives_way = message.has_gives_way();
      round->receive(from, std::move(message));
      if (gives_way) {
        choose();
      }
    } else if (awaits_outcome(message)) {
      site_.tell_decided(from, snapshot);
    }
  }

  void take(ReplicaId from, center::IntraCenterMessage message) {
    if (SnapshotRound* round = open_for_others(SnapshotId{message.snapshot()})) {
      round->receive(from, std::move(message));
    }
  }

  SnapshotRound* open_for_others(SnapshotId snapshot) { return open(snapshot, rounds_.size() < most_rounds); }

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
      round.supersede(Overtaker::published);
    }
    site_.wake();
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

  [[nodiscard]] bool has_one_in_hand() const {
    const auto found = rounds_.find(in_hand_);
    return found != rounds_.end() && found->second.solvable();
  }

  /// For want of time only the combiner says so, since each replica has its own view of the times.
  void give_way_if_doomed() {
    if (!has_one_in_hand()) {
      return;
    }
    SnapshotRound& round = rounds_.at(in_hand_);
    if ((round.is_contradicted() || (pace_.is_doomed() && round.is_combined_here())) &&
        highest_solvable()->first > in_hand_) {
      round.give_way();
    }
  }

  /// A snapshot that some combiner has begun finishes first. Then the highest that all have announced starts, and
  /// overtakes the others.
  void choose() {
    give_way_if_doomed();
    const auto begun = std::find_if(rounds_.rbegin(), rounds_.rend(),
                                    [](const auto& each) { return each.second.solvable() && each.second.under_way(); });
    // A gatherer is the first to see its snapshot complete, so two combiners that choose at once may differ. The higher
    // has given up the lower by then, and all follow it while they lose no more than a base case.
    if (site_.has_many_centers() && has_one_in_hand() && begun != rounds_.rend() && begun->first > in_hand_ &&
        !rounds_.at(in_hand_).has_base()) {
      site_.outbox.count("base_case_overtaken");
      rounds_.at(in_hand_).supersede(Overtaker::in_hand);
    }
    const auto next = begun != rounds_.rend() ? begun : highest_solvable();
    if (has_one_in_hand()) {
      pace_.keeps_waiting(highest_solvable()->first);
      return;
    }
    if (const auto last = rounds_.find(in_hand_); last != rounds_.end()) {
      pace_.ended(site_.runtime.now(), last->second.is_superseded() ? Pace::Ending::superseded : Pace::Ending::refused);
    }
    if (next == rounds_.rend() ||
        (next != begun && std::ranges::any_of(rounds_ | std::views::values, &SnapshotRound::is_being_joined))) {
      return;
    }
    in_hand_ = next->first;
    pace_.begin(in_hand_, site_.runtime.now(), next->second.deadline());
    next->second.begin();
    if (site_.has_many_centers() && rounds_.size() > 1) {
      next->second.claim_turn();
    }
    overtake_lower();
  }

  /// Lower ones may be complete only later, since each has its own gatherer.
  void overtake_lower() {
    std::for_each(rounds_.begin(), rounds_.find(in_hand_), [](auto& each) {
      if (SnapshotRound& lower = each.second; lower.solvable() && !lower.under_way()) {
        lower.supersede(Overtaker::in_hand);
      }
    });
  }

  void catch_up(Duration period) {
    if (site_.runtime.now() - period >= caught_up_at_) {
      caught_up_at_ = site_.runtime.now();
      site_.ledger.catch_up();
    }
  }

  void review() {
    upkeep_.tick(rounds_);
    if (std::ranges::any_of(rounds_, [](const auto& each) { return each.second.over(); })) {
      catch_up(overdue_catch_up_period);
    }
    choose();
    if (site_.has_many_centers() && has_one_in_hand()) {
      overtake_lower();
    }
    other_jobs_.review();
  }

  Site site_;
  OtherJobs other_jobs_;
  bool started_ = false;
  std::vector<Task> before_start_;
  std::map<SnapshotId, SnapshotRound> rounds_;
  Upkeep upkeep_{site_};
  Digest newest_model_;
  SnapshotId in_hand_{};
  Pace pace_;
  SnapshotId latest_published_{};
  Instant caught_up_at_ = Instant::min();
  Scope scope_;
};

}  // namespace

std::unique_ptr<Rounds> Rounds::create(Context context, Events events) {
  return std::make_unique<ReplicaRounds>(std::move(context), std::move(events));
}

}  // namespace tieline::round
