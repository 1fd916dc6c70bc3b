#include "node/service/client_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "grid/model/boundaries.hpp"
#include "node/replica.hpp"
#include "node/service/answers.hpp"
#include "node/service/approval.hpp"
#include "node/service/archive.hpp"
#include "node/service/diagnosis.hpp"
#include "node/service/intake.hpp"
#include "node/service/read_watermark.hpp"
#include "node/service/recent_outcomes.hpp"
#include "node/service/registration.hpp"
#include "node/service/site_takeover.hpp"
#include "node/service/solution_list.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::node {
namespace {

using Stage = SnapshotState::Stage;

constexpr ledger::Slot entries_per_read = RecentOutcomes::entries_per_read;
constexpr Duration follower_remembered = std::chrono::minutes(1);
/// How long a reader is held before this replica makes sure that it has not been cut off from the outcome.
constexpr Duration longest_unchecked_wait = std::chrono::seconds(5);
constexpr Duration stale_read_limit = std::chrono::milliseconds(500);

template <typename Id>
std::vector<Id> ids_in(const google::protobuf::RepeatedField<std::uint32_t>& numbers) {
  std::vector<Id> ids;
  std::ranges::transform(numbers, std::back_inserter(ids), [](std::uint32_t number) { return Id{number}; });
  return ids;
}

class ReplicaService final : public ClientService {
 public:
  explicit ReplicaService(Context context)
      : context_(std::move(context)),
        intake_(context_),
        archive_(context_),
        diagnoses_(context_),
        watermark_(context_) {
    watermark_.keep_up();
  }

  void decided(const ledger::Entry& entry) override {
    watermark_.wake();
    watermark_.keep_up();
    // A client that follows `latest` may next ask in the middle of a solve, when every wait for a thread is long.
    if (entry.record.has_published() && context_.runtime.now() < followed_until_) {
      archive_.solution(entry, [](const auto& /*loaded*/) {});
    }
  }

  void refused(SnapshotId /*snapshot*/) override { watermark_.wake(); }

  void finished(const round::Timeline& timeline) override {
    timelines_.push_front(timeline);
    timelines_.resize(std::min(timelines_.size(), RecentOutcomes::most));
  }

  [[nodiscard]] bool healthy() const override {
    return context_.ledger.enrolled() && context_.store.ready() && context_.welcome() != Welcome::withdrawn;
  }
  [[nodiscard]] ledger::Slot position() const override { return context_.ledger.position(); }

  [[nodiscard]] Digest chain_at(ledger::Slot slot) const override {
    return context_.ledger.entries(slot - 1, 1).at(0).chain;
  }

  [[nodiscard]] double age_s(const peer::Published& record) const override {
    return std::max(0.0,
                    std::chrono::duration<double>(context_.runtime.wall_time() - oldest_measurement(record)).count());
  }

  void check_health(std::function<void(std::optional<UnreadyReason>)> done) override {
    if (!healthy()) {
      done(unready_reason_of(context_));
      return;
    }
    if (std::optional<std::string> ailment = context_.store.ailment()) {
      done(UnreadyReason{std::move(*ailment)});
      return;
    }
    watermark_.reach([this, done = std::move(done)](const Answer<ledger::Slot>& reached) {
      const auto* refusal = std::get_if<Refusal>(&reached);
      done(refusal == nullptr ? std::nullopt : std::optional(without_majority(context_, refusal->message)));
    });
  }

  void check_synced(std::function<void(std::optional<UnreadyReason>)> done) override {
    check_health([this, done = std::move(done)](std::optional<UnreadyReason> unready_reason) {
      if (unready_reason) {
        done(std::move(unready_reason));
        return;
      }
      context_.store.sync_with_siblings([done](store::Saved saved) {
        const char* cause = saved == store::Saved::disk_full
                                ? "this replica's disk takes no writes"
                                : "this replica could not read to the end what its siblings have saved";
        done(saved == store::Saved::yes ? std::nullopt : std::optional(UnreadyReason{cause}));
      });
    });
  }

  Answer<Override> override_wait(bool dry_run, const std::vector<ReplicaId>& unvouched) override {
    return node::override_wait(context_, dry_run, unvouched);
  }

  Answer<SiteTakeover> hear_standby(std::uint64_t replica) override { return backup_site_.hear_standby(replica); }
  void assess_takeover(Answered<SiteTakeover> done) override { backup_site_.assess(done); }
  void take_over(bool accepts_loss, Answered<SiteTakeover> done) override {
    backup_site_.take_over(accepts_loss, done);
  }

  void overview(std::function<void(Overview)> done) override {
    const auto hindered = [this, done](UnreadyReason unready_reason) {
      done(Overview{.unready_reason = std::move(unready_reason),
                    .other_histories = context_.ledger.other_histories(),
                    .position = position(),
                    .chain = context_.ledger.chain(),
                    .protocol = context_.ledger.protocol_status(),
                    .centers = reachability()});
    };
    const auto unsure = [this, hindered](const Refusal& refusal) {
      hindered(without_majority(context_, refusal.message));
    };
    auto answer = [this, unsure, solved = context_.ledger.latest_published(),
                   done = std::move(done)](const std::optional<store::RankedModels>& models) {
      if (!models) {
        unsure(out_of_touch());
        return;
      }
      Overview overview = healthy_overview();
      std::ranges::transform(models->digests(), std::back_inserter(overview.model_versions.emplace()),
                             round::model_version);
      std::ranges::transform(models->newest(), std::back_inserter(overview.newest_models), round::model_version);
      for (const Digest& lost : lost_newest_models(context_, solved, *models)) {
        overview.newest_models.push_back(round::model_version(lost));
      }
      const auto tell = [this, done, newest = models->newest()](Overview checked) {
        find_outdated_boundaries(newest, [this, done, checked = std::move(checked)](auto names) mutable {
          checked.outdated_boundaries = std::move(names).value_or(std::vector<std::string>());
          diagnose_refusal(std::move(checked), done);
        });
      };
      std::vector<SnapshotState> shown{overview.latest.value_or(SnapshotState())};
      std::ranges::transform(overview.recent, std::back_inserter(shown), &Overview::Outcome::state);
      watermark_.before_showing_all(shown, then<ledger::Slot>(unsure, [=, this](ledger::Slot) {
                                      leave_out_refused(overview, then<Overview>(unsure, tell));
                                    }));
    };
    check_health([this, hindered, answer = std::move(answer)](std::optional<UnreadyReason> unready_reason) {
      unready_reason ? hindered(std::move(*unready_reason))
                     : context_.store.rank_models(
                           or_nothing_after<store::RankedModels>(context_.runtime, watermark_.patience(), answer));
    });
  }

  void model_ranks(Answered<store::RankedModels> done) override {
    if (serving(done)) {
      read_ranks(context_, std::move(done));
    }
  }

  void raise_ranks(std::map<std::string, std::uint64_t> ranks, Answered<store::RankedModels> done) override {
    if (serving(done)) {
      node::raise_ranks(context_, std::move(ranks), std::move(done));
    }
  }

  void register_model(ModelFiles files, Answered<Registration> done) override {
    if (serving(done)) {
      save_model(context_, std::move(files), std::move(done));
    }
  }

  void submit(SnapshotFile file, Answered<std::string> done) override {
    if (serving(done)) {
      intake_.submit(std::move(file), std::move(done));
    }
  }

  void approve(ApprovalRequest request, Answered<std::vector<CenterId>> done) override {
    if (serving(done)) {
      record_approval(context_, watermark_, request, done);
    }
  }

  void snapshot(SnapshotId snapshot, Duration wait, Wanted wanted, Answered<SnapshotState> done) override {
    if (!healthy() && !(context_.ledger.outcome(snapshot) ? readable(done) : serving(done))) {
      return;
    }
    await_outcome(snapshot, context_.runtime.now() + wait, wanted, done);
  }

  void outcomes(ledger::Slot after, Duration wait, Answered<std::vector<SnapshotState>> done) override {
    if (!serving(done)) {
      return;
    }
    const auto any = [this, after] { return !outcomes_after(after).empty(); };
    const auto tell = [this, after, done] {
      const std::vector<SnapshotState> states = outcomes_after(after);
      watermark_.before_showing_all(states, then<ledger::Slot>(done, [done, states](ledger::Slot) { done(states); }));
    };
    watermark_.hold(wait, any, [this, any, tell, done = std::move(done)] {
      // "Nothing new" is a claim too, which a replica that is cut off cannot make.
      any() ? tell() : watermark_.reach(then<ledger::Slot>(done, [tell](ledger::Slot) { tell(); }));
    });
  }

  void latest(bool allow_stale, Answered<SolutionRead> done) override {
    if (!readable(done)) {
      return;
    }
    if (may_be_left_behind()) {
      allow_stale ? newest_known(done) : done(Refusal{Obstacle::unavailable, unready_reason_of(context_).message});
      return;
    }
    followed_until_ = context_.runtime.now() + follower_remembered;
    watermark_.reach([this, allow_stale, done = std::move(done)](const Answer<ledger::Slot>& reached) {
      if (const auto* refusal = std::get_if<Refusal>(&reached)) {
        const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
        if (allow_stale && newest) {
          read_stale(*newest, done);
        } else {
          done(*refusal);
        }
      } else if (const std::optional<ledger::Entry> named = solution_at(std::get<ledger::Slot>(reached))) {
        read(*named, false, done);
      } else {
        deny("no solution has been published yet", done);
      }
    });
  }

  void newest_known(Answered<SolutionRead> done) override {
    if (!readable(done)) {
      return;
    }
    const std::optional<ledger::Entry> newest = context_.ledger.latest_published();
    newest ? read_stale(*newest, done) : deny("this replica knows of no solution", done);
  }

  void solution(SnapshotId snapshot, bool allow_stale, Answered<SolutionRead> done) override {
    if (!readable(done)) {
      return;
    }
    if (const std::optional<ledger::Entry> entry = context_.ledger.outcome(snapshot)) {
      if (!allow_stale || !entry->record.has_published()) {
        read_known(snapshot, done);
        return;
      }
      watermark_.before_showing(entry->slot, [this, entry, done](const Answer<ledger::Slot>& answer) {
        read(*entry, std::holds_alternative<Refusal>(answer), done);
      });
    } else {
      watermark_.reach(then<ledger::Slot>(done, [this, snapshot, done](ledger::Slot) { read_known(snapshot, done); }));
    }
  }

  void list_solutions(SolutionRange range, Answered<std::vector<ListedSolution>> done) override {
    if (!readable(done)) {
      return;
    }
    const auto list = [this, range, done](ledger::Slot last) {
      node::list_solutions(context_, oldest_times_, last, range, done);
    };
    if (range.allow_stale) {
      list(position());
      return;
    }
    if (may_be_left_behind()) {
      done(Refusal{Obstacle::unavailable, unready_reason_of(context_).message});
      return;
    }
    // The latest need not be readable for this.
    followed_until_ = context_.runtime.now() + follower_remembered;
    watermark_.reach(then<ledger::Slot>(done, [this, list, done](ledger::Slot reached) {
      if (const std::optional<ledger::Entry> named = solution_at(reached); named || serving(done)) {
        list(named ? named->slot : 0);
      }
    }));
  }

  [[nodiscard]] bool has_expired(SnapshotId solution) const override { return context_.store.has_expired(solution); }

  void bytes_to_read(SnapshotId solution, Answered<std::size_t> done) override {
    if (!readable(done)) {
      return;
    }
    const std::optional<ledger::Entry> entry = context_.ledger.outcome(solution);
    entry && entry->record.has_published() ? archive_.bytes_to_read(*entry, done) : done(std::size_t{0});
  }

  void area(std::shared_ptr<const Solution> solution, std::optional<solver::OutageKey> outage,
            Answered<AreaRead> done) override {
    if (readable(done)) {
      archive_.area(solution, outage, peer::REASON_NONE, done);
    }
  }

  void last_state(std::shared_ptr<const Solution> solution, solver::OutageKey outage,
                  Answered<AreaRead> done) override {
    if (readable(done)) {
      archive_.area(solution, outage, peer::REASON_COLLAPSE, done);
    }
  }

 private:
  /// Gives nothing if the model cannot be read in time.
  void find_outdated_boundaries(const std::vector<Digest>& newest,
                                std::function<void(std::optional<std::vector<std::string>>)> done) {
    if (newest.empty() || context_.membership.boundaries.empty()) {
      done(std::vector<std::string>());
    } else if (const auto known = outdated_boundaries_.find(newest.back()); known != outdated_boundaries_.end()) {
      done(known->second);
    } else {
      const auto answer =
          or_nothing_after<std::vector<std::string>>(context_.runtime, watermark_.patience(), std::move(done));
      context_.model_cache.load_to_read(newest.back(), [this, answer, model = newest.back()](const auto& solver) {
        if (solver) {
          outdated_boundaries_[model] =
              grid::outdated_boundaries(solver->model().grid, context_.self.center, context_.membership.boundaries);
        }
        answer(solver ? std::optional(outdated_boundaries_[model]) : std::nullopt);
      });
    }
  }

  /// Its charter file may be from before the center grew, and then it is no majority. Only a seat rules that out.
  /// Or the others may have published on without its center, and be about to say so.
  [[nodiscard]] bool may_be_left_behind() const {
    const bool is_alone = context_.membership.at(context_.self.center).replicas == 1;
    return (is_alone || context_.welcome() == Welcome::not_known_yet) && !healthy();
  }

  /// Not this replica's newest, which may have arrived since the majority answered.
  [[nodiscard]] std::optional<ledger::Entry> solution_at(ledger::Slot read_position) const {
    if (read_position == 0) {
      return std::nullopt;
    }
    const std::vector<ledger::Entry> entries = context_.ledger.entries(read_position - 1, 1);
    // Earlier versions took positions from stray disks. No reader can have been shown more than the newest.
    return entries.at(0).record.has_published() ? entries.front() : context_.ledger.latest_published();
  }

  template <typename Value>
  bool serving(const Answered<Value>& done) const {
    if (!healthy()) {
      done(Refusal{Obstacle::unavailable, unready_reason_of(context_).message});
      return false;
    }
    return true;
  }

  /// Reads need no seat in the ledger: an entry is true wherever it comes from, and the center's read position says how
  /// many a reader must have. So they go on while the other centers are down.
  template <typename Value>
  bool readable(const Answered<Value>& done) const {
    return (context_.store.serves() && !context_.ledger.forked() && !context_.ledger.superseded() &&
            context_.welcome() != Welcome::withdrawn) ||
           serving(done);
  }

  void read(const ledger::Entry& entry, bool possibly_stale, const Answered<SolutionRead>& done) {
    using Shared = std::shared_ptr<const Solution>;
    auto loaded = [this, slot = entry.slot, possibly_stale, done](const Shared& solution) {
      const auto answer = [=, this] { done(SolutionRead{solution, age_s(solution->record), possibly_stale}); };
      possibly_stale ? answer()
                     : watermark_.before_showing(slot, then<ledger::Slot>(done, [answer](ledger::Slot) { answer(); }));
    };
    archive_.solution(entry, then<Shared>(done, std::move(loaded)));
  }

  /// A solution that this disk lacks would be sought for long among siblings that have just failed to answer.
  void read_stale(const ledger::Entry& entry, const Answered<SolutionRead>& done) {
    using Read = Answer<SolutionRead>;
    read(entry, true,
         or_nothing_after<Read>(context_.runtime, stale_read_limit, [this, done](const std::optional<Read>& answer) {
           if (answer && std::holds_alternative<SolutionRead>(*answer)) {
             done(*answer);
           } else if (const std::optional<ledger::Entry> held = held_.newest()) {
             read(*held, true, done);
           } else {
             done(answer.value_or(
                 Refusal{Obstacle::unavailable, "this replica has none of the solutions that it knows of"}));
           }
         }));
  }

  /// Only a replica that has caught up with the ledger can say that something is not in it.
  void deny(std::string message, const Answered<SolutionRead>& done) const {
    if (serving(done)) {
      done(Refusal{Obstacle::not_found, std::move(message)});
    }
  }

  void read_known(SnapshotId snapshot, const Answered<SolutionRead>& done) {
    const std::optional<ledger::Entry> entry = context_.ledger.outcome(snapshot);
    if (!entry || !entry->record.has_published()) {
      const std::string message = fmt::format("snapshot {} has no solution: {}", raw(snapshot),
                                              entry ? "it is incomplete" : "it has not been published");
      entry ? done(Refusal{Obstacle::not_found, message}) : deny(message, done);
      return;
    }
    read(*entry, false, done);
  }

  void diagnose(SnapshotState state, std::function<void(SnapshotState)> done) {
    const std::optional<ledger::Entry> entry = context_.ledger.outcome(state.snapshot);
    diagnoses_.of(entry && state.slot ? entry->record.incomplete() : peer::Incomplete(),
                  [state, done = std::move(done)](std::shared_ptr<const Diagnosis> diagnosis) mutable {
                    state.diagnosis = std::move(diagnosis);
                    done(std::move(state));
                  });
  }

  /// Only the refusal that keeps the present solution from being newer is worth the work.
  void diagnose_refusal(Overview overview, const std::function<void(Overview)>& done) {
    if (!overview.refusal) {
      done(std::move(overview));
      return;
    }
    diagnose(*overview.refusal, [overview, done](const SnapshotState& state) mutable {
      overview.refusal = state;
      for (Overview::Outcome& each : overview.recent) {
        if (each.state.snapshot == state.snapshot) {
          each.state = state;
        }
      }
      done(std::move(overview));
    });
  }

  void show(SnapshotState state, const Answered<SnapshotState>& done) {
    if (state.stage != Stage::published) {
      watermark_.before_showing_refusal(state.slot.value_or(0), state.snapshot,
                                        then<ledger::Slot>(done, [=, this](ledger::Slot) { diagnose(state, done); }));
      return;
    }
    // Whoever waited for the newest solution reads it next, so it is loaded while the siblings sync.
    if (const auto newest = context_.ledger.latest_published(); newest && newest->slot == state.slot) {
      archive_.solution(*newest, [](const auto& /*loaded*/) {});
    }
    watermark_.before_showing(*state.slot, then<ledger::Slot>(done, [state, done](ledger::Slot) { done(state); }));
  }

  /// Only a replica in touch with its center can say that a snapshot has no outcome yet.
  void await_outcome(SnapshotId snapshot, Instant until, const Wanted& wanted, const Answered<SnapshotState>& done) {
    const auto ended = [this, snapshot] {
      const std::optional<SnapshotState> state = state_of(snapshot);
      return state && state->stage != Stage::pending;
    };
    const auto go_on = [=, this](const Answer<ledger::Slot>& reached) {
      if (const auto* refusal = std::get_if<Refusal>(&reached); refusal != nullptr && !ended()) {
        done(*refusal);
      } else if (!ended() && context_.runtime.now() < until) {
        await_outcome(snapshot, until, wanted, done);
      } else if (ended()) {
        show(*state_of(snapshot), done);
      } else {
        show_unless_a_sibling_knows_more(snapshot, ended, done);
      }
    };
    const Duration wait = std::min(until - context_.runtime.now(), longest_unchecked_wait);
    watermark_.hold(
        wait, [ended, wanted] { return ended() || !wanted(); },
        [=, this] {
          if (!wanted()) {
            done(Refusal{Obstacle::unavailable, "the client has left"});
          } else if (ended()) {
            show(*state_of(snapshot), done);
          } else {
            watermark_.reach(go_on);
          }
        });
  }

  void show_unless_a_sibling_knows_more(SnapshotId snapshot, const std::function<bool()>& ended,
                                        const Answered<SnapshotState>& done) {
    const auto conclude = [=, this](const Answer<bool>& refused) {
      ended() ? show(*state_of(snapshot), done) : show_undecided(snapshot, refused, done);
    };
    watermark_.confirm_refusal(snapshot, then<bool>(Answered<bool>(conclude), [=, this](bool refused) {
                                 refused ? conclude(true) : watermark_.rule_out_decision(snapshot, ended, conclude);
                               }));
  }

  void show_undecided(SnapshotId snapshot, const Answer<bool>& refused, const Answered<SnapshotState>& done) {
    const std::optional<round::Pending> pending = context_.rounds.pending(snapshot);
    if (const bool* is_refused = std::get_if<bool>(&refused); is_refused != nullptr && *is_refused) {
      show(refused_state(snapshot), done);
    } else if (pending && pending->in_doubt) {
      done(Refusal{Obstacle::unavailable,
                   fmt::format("snapshot {} is past its deadline, and this replica cannot know its outcome while most "
                               "centers are out of reach",
                               raw(snapshot))});
    } else if (is_refused == nullptr) {
      done(std::get<Refusal>(refused));
    } else if (pending) {
      show(state_in(*pending), done);
    } else {
      done(Refusal{Obstacle::not_found, fmt::format("no center has announced snapshot {}", raw(snapshot))});
    }
  }

  /// An overview waits for no write. So it says nothing of a snapshot that a sibling may have shown as refused.
  void leave_out_refused(Overview overview, const Answered<Overview>& done) {
    std::vector<SnapshotId> pending;
    for (const SnapshotState& state : overview.pending) {
      if (state.stage == Stage::pending) {
        pending.push_back(state.snapshot);
      }
    }
    const auto answer = [overview = std::move(overview), done](const std::set<SnapshotId>& refused) mutable {
      std::erase_if(overview.pending, [&](const SnapshotState& state) { return refused.contains(state.snapshot); });
      done(std::move(overview));
    };
    watermark_.find_refusals(std::move(pending), true, then<std::set<SnapshotId>>(done, answer));
  }

  [[nodiscard]] std::optional<SnapshotState> state_in(const ledger::Entry& entry) const {
    if (entry.record.has_published()) {
      const peer::Published& record = entry.record.published();
      return SnapshotState{.snapshot = SnapshotId{record.snapshot()},
                           .stage = Stage::published,
                           .slot = entry.slot,
                           .chain = entry.chain,
                           .combiner = combiner_of(record),
                           .age_s = age_s(record)};
    }
    if (!entry.record.has_incomplete()) {
      return std::nullopt;
    }
    const peer::Incomplete& record = entry.record.incomplete();
    return SnapshotState{.snapshot = SnapshotId{record.snapshot()},
                         .stage = Stage::incomplete,
                         .slot = entry.slot,
                         .chain = entry.chain,
                         .reason = record.reason(),
                         .missing = ids_in<CenterId>(record.missing_centers()),
                         .disputed_ties = ids_in<TieId>(record.disputed_ties()),
                         .disputed_dc_lines = ids_in<std::uint32_t>(record.disputed_dc_lines()),
                         .suspects = ids_in<CenterId>(record.suspect_centers()),
                         .unfinished = record.unfinished(),
                         .unfinished_at = ids_in<CenterId>(record.unfinished_centers())};
  }

  static SnapshotState state_in(const round::Pending& pending) {
    SnapshotState state{.snapshot = pending.snapshot, .overdue = pending.overdue, .missing = pending.missing};
    if (pending.refused) {
      state.stage = Stage::incomplete;
      state.reason = pending.reason();
    }
    return state;
  }

  [[nodiscard]] std::optional<SnapshotState> state_of(SnapshotId snapshot) const {
    if (const std::optional<ledger::Entry> entry = context_.ledger.outcome(snapshot)) {
      return state_in(*entry);
    }
    if (const std::optional<round::Pending> pending = context_.rounds.pending(snapshot)) {
      return state_in(*pending);
    }
    return context_.store.has_refused(snapshot) ? std::optional(refused_state(snapshot)) : std::nullopt;
  }

  [[nodiscard]] SnapshotState refused_state(SnapshotId snapshot) const {
    round::Pending refused{.snapshot = snapshot, .overdue = true, .refused = true};
    if (const std::optional<round::Pending> pending = context_.rounds.pending(snapshot)) {
      refused.superseded = pending->superseded;
      refused.missing = pending->missing;
    } else if (const auto latest = context_.ledger.latest_published();
               latest && raw(snapshot) < latest->record.published().snapshot()) {
      refused.superseded = true;
    } else {
      // A start opens no round for a snapshot that this center never submitted, and nobody has announced it since.
      std::ranges::transform(context_.membership.centers, std::back_inserter(refused.missing), &Center::id);
    }
    return state_in(refused);
  }

  /// The outcomes in the first stretch of the ledger after `after` that has any.
  [[nodiscard]] std::vector<SnapshotState> outcomes_after(ledger::Slot after) const {
    std::vector<SnapshotState> states;
    for (; states.empty() && after < position(); after += entries_per_read) {
      for (const ledger::Entry& entry : context_.ledger.entries(after, entries_per_read)) {
        if (std::optional<SnapshotState> state = state_in(entry)) {
          states.push_back(std::move(*state));
        }
      }
    }
    return states;
  }

  [[nodiscard]] std::vector<Overview::Peer> reachability() const {
    std::vector<Overview::Peer> peers;
    for (const Center& center : context_.membership.centers) {
      Overview::Peer& peer = peers.emplace_back(Overview::Peer{.center = center.id});
      for (const ReplicaId replica : context_.membership.replicas_of(center.id)) {
        peer.connected.push_back(replica == context_.self || context_.connected(replica));
      }
    }
    return peers;
  }

  Overview healthy_overview() {
    Overview overview{.healthy = true,
                      .other_histories = context_.ledger.other_histories(),
                      .position = position(),
                      .chain = context_.ledger.chain(),
                      .protocol = context_.ledger.protocol_status(),
                      .centers = reachability()};
    const std::vector<ReplicaId> replicas = context_.membership.replicas_of(context_.self.center);
    std::ranges::copy_if(replicas, std::back_inserter(overview.excused), [&](ReplicaId replica) {
      return std::ranges::any_of(replicas, [&](ReplicaId writer) {
        return std::ranges::count(context_.ledger.declared(writer).excused(), replica.index) > 0;
      });
    });
    for (const round::Pending& pending : context_.rounds.all_pending()) {
      overview.pending.push_back(state_in(pending));
    }
    if (const std::optional<ledger::Entry> newest = context_.ledger.latest_published()) {
      overview.latest = state_in(*newest);
    }
    if (const std::optional<ledger::Entry> refusal = recent_.standing_refusal()) {
      overview.refusal = state_in(*refusal);
    }
    for (const ledger::Entry& entry : recent_.outcomes()) {
      SnapshotState state = state_in(entry).value();
      const auto timeline = std::ranges::find(timelines_, state.snapshot, &round::Timeline::snapshot);
      overview.recent.push_back(
          {std::move(state), timeline == timelines_.end() ? std::nullopt : std::optional(*timeline)});
    }
    return overview;
  }

  Context context_;
  std::map<Digest, std::vector<std::string>> outdated_boundaries_;  ///< By model.
  Intake intake_;
  OldestTimes oldest_times_;
  Archive archive_;
  Diagnoses diagnoses_;
  ReadWatermark watermark_;
  HeldSolutions held_{context_};
  BackupSite backup_site_{context_, held_, watermark_};
  RecentOutcomes recent_{context_.ledger};
  Instant followed_until_ = Instant::min();
  std::deque<round::Timeline> timelines_;  ///< Newest first.
};

}  // namespace

std::unique_ptr<ClientService> ClientService::create(Context context) {
  return std::make_unique<ReplicaService>(std::move(context));
}

std::unique_ptr<ClientService> ClientService::create(Replica& replica, std::function<bool()> has_every_token) {
  const Replica::Setup& setup = replica.setup();
  auto service = create({setup.self, setup.membership, setup.center_key, setup.settings.physics, replica.runtime(),
                         replica.ledger(), replica.store(), replica.model_cache(), replica.rounds(),
                         std::bind_front(&Replica::connected, &replica), std::bind_front(&Replica::stopped, &replica),
                         std::bind_front(&Replica::welcome, &replica), std::move(has_every_token)});
  replica.subscribe({.decided = std::bind_front(&ClientService::decided, service.get()),
                     .refused = std::bind_front(&ClientService::refused, service.get()),
                     .finished = std::bind_front(&ClientService::finished, service.get())});
  return service;
}

Refusal not_caught_up() {
  return {Obstacle::unavailable, "this replica has not caught up since it started; ask a sibling, or wait"};
}

ReplicaId combiner_of(const peer::Published& record) {
  return {CenterId{record.combiner_center()}, record.combiner_replica()};
}

WallTime oldest_measurement(const peer::Published& record) {
  check(!record.areas().empty(), "a solution has an area");
  const auto oldest = std::ranges::min_element(record.areas(), {}, &peer::SealedArea::measured_at_us);
  return WallTime(std::chrono::microseconds(oldest->measured_at_us()));
}

}  // namespace tieline::node
