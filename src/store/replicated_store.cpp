#include "store/replicated_store.hpp"

#include <algorithm>
#include <deque>
#include <limits>
#include <utility>

#include "store/blob_scrub.hpp"
#include "store/catch_up.hpp"
#include "store/expiry.hpp"
#include "store/garbage_collector.hpp"
#include "store/inheritance.hpp"
#include "store/losses.hpp"
#include "store/majority.hpp"
#include "store/notes.hpp"
#include "store/repair.hpp"
#include "store/server.hpp"
#include "store/spared_notes.hpp"
#include "store/takeover.hpp"

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_look = 2ms;
constexpr Duration longest_look = 100ms;
constexpr Duration housekeeping_interval = 1s;

Context make_context(ReplicaId self, Center center, Runtime& runtime, Witness& witness,
                     const ReplicatedStore::Events& events) {
  Context context{.self = self,
                  .center = std::move(center),
                  .boot = runtime.random() | 1U,
                  .runtime = runtime,
                  .witness = witness,
                  .count = events.counted ? events.counted : [](std::string_view) {},
                  .seems_silent = events.seems_silent ? events.seems_silent : [](std::uint32_t) { return false; }};
  for (std::uint32_t index = 0; index < context.center.replicas; ++index) {
    if (index != self.index) {
      context.siblings.push_back(index);
    }
  }
  return context;
}

Record record_of(std::string_view key, center::Note note) {
  Record record;
  record.set_name(name_of_note(key));
  *record.mutable_note() = std::move(note);
  return record;
}

class StoreOfThree final : public ReplicatedStore {
 public:
  StoreOfThree(Context context, Retention retention, Disk& disk, Link<center::StoreMessage>& link, Events events)
      : context_(std::move(context)),
        events_(std::move(events)),
        disk_(disk),
        rows_(context_.runtime, disk),
        blob_index_(context_, rows_, disk,
                    {.detail_to_come = [this] { return expiry_.detail_to_come(); },
                     .room_to_leave =
                         [this](const std::string& name) { return inheritance_.room_to_leave(catalog_.get(name)); }},
                    {.wanted = [this] { repair_.wake(); },
                     .damaged = [this] { on_damage(); },
                     .spared = [this](const std::string& digests) { spared_notes_.note_own(digests); }}),
        catalog_(context_, rows_, blob_index_,
                 [this](const Record& before, const Record& after) {
                   split_votes_.changed(before, after);
                   lost_solutions_.changed(after);
                   regained_.changed(before, after);
                   notes_.changed(after);
                   spared_notes_.changed(after);
                   expiry_.changed(before, after);
                   changed(before, after);
                 }),
        hosts_(context_, rows_),
        calls_(context_, link, std::bind_front(&StoreOfThree::serve, this)),
        split_votes_(context_, catalog_, calls_),
        server_(context_, rows_, blob_index_, catalog_, hosts_, split_votes_),
        excuses_(context_, rows_, catalog_, calls_),
        majority_(context_, catalog_, calls_, excuses_,
                  [this](const Record& submission) {
                    split_votes_.counted_majority(submission.name());
                    accepted(submission);
                  }),
        finder_(context_, blob_index_, calls_),
        takeover_(context_, catalog_, finder_, majority_, events_.unconfirmed),
        repair_(context_, blob_index_, finder_, lost_files_),
        scrub_(context_, rows_, blob_index_),
        garbage_collector_(context_, rows_, blob_index_, disk),
        expiry_(context_, retention, rows_, catalog_, calls_, disk, inheritance_),
        catch_up_(context_, {rows_, blob_index_, catalog_, calls_, finder_, followers_},
                  std::bind_front(&StoreOfThree::caught_up, this)),
        lost_solutions_(context_, catalog_, blob_index_, disk, finder_, regained_, salvage_) {
    for (const std::uint32_t sibling : context_.siblings) {
      followers_.emplace_back(context_, sibling, rows_, catalog_, hosts_, calls_, [this] { catch_up_.advance(); });
    }
    for (const Record& model : catalog_.models()) {
      changed({}, model);
      lost_solutions_.changed(model);
      regained_.watch_lost_blobs(model);
    }
    context_.runtime.after({}, [this] {
      catalog_.learn_late_records();
      spared_notes_.read_stored([this] { scrub_.start([this] { catch_up_.start(); }); });
    });
  }

  void receive(ReplicaId from, const center::StoreMessage& message) override {
    // Majorities of two sizes need not meet. So while a center grows, a replica is no witness for the larger size until
    // it has stopped counting by the smaller.
    if (from.center != context_.self.center || from.index >= context_.center.replicas ||
        message.replicas() != context_.center.replicas || !hosts_.admit(from.index, message)) {
      return;
    }
    message.has_accepted() ? accepted(message.accepted()) : calls_.receive(from.index, message);
  }

  void witnessed() override {
    context_.runtime.after({}, [this] {
      if (context_.healthy) {
        losses_.start(catch_up_.rests_on_override());
        calls_.review();
        excuses_.introduce();
        // One declaration waits at a time, so this one may have been dropped.
        if (takeover_.watching()) {
          excuses_.excuse_disconnected();
        }
      } else {
        catch_up_.advance();
      }
    });
  }

  [[nodiscard]] bool serves() const override { return context_.healthy; }
  [[nodiscard]] bool healthy() const override { return serves() && !context_.owes_history; }
  [[nodiscard]] bool ready() const override { return losses_.accounted(); }
  [[nodiscard]] Wait wait() const override { return catch_up_.wait(); }
  [[nodiscard]] std::optional<std::string> ailment() const override {
    if (server_.disk_hangs()) {
      return "this replica's disk has not finished a write, and seems to hang";
    }
    if (rows_.fail_despite_room() || blob_index_.fails_despite_room()) {
      return "this replica's disk refuses writes though it has room, as if it were read-only; mend or replace it, and "
             "stop no sibling meanwhile";
    }
    if (rows_.overflowing()) {
      return "this replica's disk has been full for so long that it no longer follows its siblings; make room, and "
             "stop no sibling meanwhile";
    }
    if (scrub_.may_have_lost_its_archive()) {
      return "this replica's archive is gone or has moved, and it is looking what it lacks; replace no other disk yet";
    }
    if (repair_.mending()) {
      return "this replica has lost stored files, and is copying them from its siblings; replace no other disk yet";
    }
    if (serves() && !healthy()) {
      return catch_up_.wait().needs_room ? "this replica serves, but its disk is too full for files that too few "
                                           "others hold; make room, and replace no disk yet"
                                         : "this new replica serves, but is still copying solutions that too few "
                                           "others hold; replace no disk yet";
    }
    if (regained_.rests_on_too_few() ||
        ((lost_solutions_.is_taking_from_archive() || salvage_.is_pending()) && !context_.siblings.empty())) {
      return "files that were lost have come back, and too few replicas have copied them; see that all run and have "
             "room, and replace no disk or archive yet";
    }
    return std::nullopt;
  }
  [[nodiscard]] bool keeps_up() const override { return !rows_.overflowing() && !server_.disk_hangs(); }
  [[nodiscard]] Loss loss() const override {
    Loss loss = lost_solutions_.summary();
    loss.files = repair_.irreparable();
    return loss;
  }
  [[nodiscard]] bool has_lost(SnapshotId snapshot) const override { return lost_solutions_.contains(snapshot); }
  [[nodiscard]] bool has_expired(SnapshotId snapshot) const override {
    return catalog_.get(name_of(snapshot)).expired() == Record::EVERYTHING;
  }
  [[nodiscard]] bool holds(SnapshotId snapshot, const Digest& seal) const override {
    const Record record = catalog_.get(name_of(snapshot));
    const center::StoredAttempt* attempt = find_attempt(record, seal.bytes());
    const auto is_held = [this](const std::string& blob) { return blob_index_.at_hand(to_digest(blob)); };
    return attempt != nullptr && record.expired() != Record::EVERYTHING && is_held(attempt->seal()) &&
           (record.content().confirmed().empty() || is_held(record.content().confirmed())) &&
           std::ranges::all_of(attempt->kept(), is_held) &&
           (record.expired() == Record::DETAILS || std::ranges::all_of(attempt->expiring(), is_held));
  }
  void find_lack(std::function<void(const Lack&)> done) override {
    if (!disk_.has_archive()) {
      context_.runtime.after({}, [this, done = std::move(done)] { done(lack(false)); });
      return;
    }
    // No file has this name, so only an archive that answers can say so.
    disk_.look_for_blobs({Digest()}, [this, done = std::move(done)](const std::vector<Disk::Presence>& found) {
      done(lack(found.at(0) == Disk::Presence::unknown));
    });
  }
  [[nodiscard]] Indices awaited_copiers() const override {
    Indices copiers;
    for (const Follower& follower : followers_) {
      if (follower.owes_history()) {
        copiers.insert(follower.sibling());
      }
    }
    return context_.center.replicas - copiers.size() < context_.center.majority() ? copiers : Indices();
  }
  void override_wait() override { catch_up_.override_wait(); }

  void hand_over(std::function<void(std::optional<center::LogCursor>)> done) override {
    center::LogCursor end;
    end.set_head_boot(catalog_.head().boot());
    end.set_head_change(catalog_.head().change());
    rows_.flush([this, end, intact = context_.healthy || context_.carries_on, done = std::move(done)](bool synced) {
      context_.runtime.after({}, [=] { done(synced && intact ? std::optional(end) : std::nullopt); });
    });
  }

  void carry_on_from(const center::LogCursor& end) override { context_.carries_on = !catalog_.went_back_since(end); }

  void add_model(Blob model, Placing placing, Done done) override {
    majority_.write_model(std::move(model), placing, std::move(done));
  }

  void raise_rank(const Digest& model, std::uint64_t rank, Done done) override {
    majority_.write_rank(model, rank, std::move(done));
  }

  void rank_models(std::function<void(std::optional<RankedModels>)> done) override {
    majority_.rank_models(std::move(done));
  }

  void submit(SnapshotId snapshot, Blob submission, Done done) override {
    // The ledger remembers what was solved, even if the center was restored from backups or has joined since.
    if (context_.witness.published_without(snapshot, submission.digest)) {
      context_.runtime.after({}, [done = std::move(done)] { done(Saved::conflict); });
      return;
    }
    majority_.write_content(name_of(snapshot), std::move(submission), std::move(done));
  }

  [[nodiscard]] std::optional<Digest> submission_of(SnapshotId snapshot) const override {
    return Digest::from_bytes(catalog_.get(name_of(snapshot)).content().confirmed());
  }

  [[nodiscard]] Duration age_of(SnapshotId snapshot) const override {
    return catalog_.age_of(catalog_.get(name_of(snapshot)));
  }

  void seal(SnapshotId snapshot, Bundle bundle, Done done) override {
    const std::optional<Digest> submission = bundle.submission;
    majority_.write_mark(snapshot, std::move(bundle), [=, this, done = std::move(done)](Saved saved) {
      saved == Saved::yes&& submission ? await_confirmation(snapshot, *submission, first_look, done) : done(saved);
    });
  }

  void refuse(SnapshotId snapshot, Done done) override {
    majority_.write_mark(snapshot, std::nullopt, std::move(done));
  }

  [[nodiscard]] bool has_refused(SnapshotId snapshot) const override {
    return catalog_.get(name_of(snapshot)).mark().confirmed() == "refused";
  }

  void note_overslept(SnapshotId snapshot) override { catalog_.note_overslept(name_of(snapshot)); }

  [[nodiscard]] bool has_overslept(SnapshotId snapshot) const override {
    return catalog_.get(name_of(snapshot)).overslept();
  }

  [[nodiscard]] std::uint64_t confirmed_after_slot(SnapshotId snapshot) const override {
    return catalog_.get(name_of(snapshot)).confirmed_after_slot();
  }

  void find_refusals(std::vector<SnapshotId> snapshots, bool or_decided,
                     std::function<void(std::optional<std::set<SnapshotId>>)> done) override {
    majority_.find_refusals(std::move(snapshots), or_decided, std::move(done));
  }

  [[nodiscard]] Duration counted_age_of(SnapshotId snapshot) const override {
    return catalog_.counted_age_of(name_of(snapshot));
  }

  void find_decision(SnapshotId snapshot, std::function<void(std::optional<Share>)> done) override {
    majority_.find_decision(snapshot, std::move(done));
  }

  void settle(SnapshotId snapshot, std::optional<Digest> seal) override {
    Record decision;
    decision.set_name(name_of(snapshot));
    decision.set_decided(true);
    decision.set_named_seal(seal ? seal->bytes() : "");
    // A replica whose disk has long been full learns the decision from its siblings later.
    // Refusals go on while disks are full, and one of which it holds nothing is not worth their last room.
    const bool is_idle = !seal && !catalog_.get(decision.name()).has_content() && !rows_.has_room(0);
    if (!rows_.overflowing() && !is_idle) {
      catalog_.learn(decision);
      losses_.keep_up();
    }
  }

  void write_note(std::string_view key, center::Note note, Done done) override {
    const Record record = record_of(key, std::move(note));
    const bool fits = !needs_free_room(record) || rows_.has_room(record.note().value().size());
    if (fits && !rows_.overflowing()) {
      catalog_.learn(record);
    }
    if (context_.healthy) {
      majority_.write_note(record, std::move(done));
    } else {
      sync_note(key, [done = std::move(done)](bool synced) { done(synced ? Saved::unavailable : Saved::disk_full); });
    }
  }

  void keep_note(std::string_view key, center::Note note) override {
    if (!rows_.overflowing()) {
      catalog_.learn(record_of(key, std::move(note)));
    }
  }

  void sync_note(std::string_view key, Disk::Synced done) override {
    const auto answer = [this, done = std::move(done)](bool synced) {
      context_.runtime.after({}, [done, synced] { done(synced); });
    };
    note(key).version() == 0 ? answer(false) : rows_.flush_all(answer);
  }

  [[nodiscard]] center::Note note(std::string_view key) const override {
    return catalog_.get(name_of_note(key)).note();
  }

  [[nodiscard]] std::vector<KeyedNote> notes(std::string_view after, std::string_view end,
                                             std::size_t limit) const override {
    return notes_.between(after, end, limit);
  }

  void watch_notes(const std::string& prefix, Notes::Seen seen) override { notes_.watch(prefix, std::move(seen)); }
  void drop_note_value(std::string_view key) override { notes_.drop_value(key); }

  void fetch(const Digest& digest, std::function<void(Fetched)> done) override {
    finder_.find(digest, Finder::Purpose::read, std::move(done));
  }

  void sync_with_siblings(Done done) override {
    sync_unwitnessed(std::numeric_limits<std::uint64_t>::max(), std::move(done));
  }

  void sync_unwitnessed(std::uint64_t since_slot, Done done) override {
    await_polls(Polls(followers_), since_slot, {}, std::move(done));
  }

  void read_position(std::uint64_t known, std::function<void(std::optional<std::uint64_t>)> done) override {
    majority_.read_position(std::max(known, catalog_.position()), std::move(done));
  }

 private:
  [[nodiscard]] Lack lack(bool of_the_archive) const {
    constexpr std::size_t most_wants = 1024;
    const auto is_lacking = [this](const Want& want) {
      return !blob_index_.at_hand(want.digest) &&
             (want.record.empty() || is_saved(catalog_.get(want.record), want.digest));
    };
    const std::vector<Want> wants = blob_index_.wants("", most_wants);
    Lack lack{.files = wants.size() == most_wants || std::ranges::any_of(wants, is_lacking), .archive = of_the_archive};
    for (const Record& model : catalog_.models()) {
      if (const Want want{model.name(), to_digest(model.content().confirmed())}; is_lacking(want)) {
        lack.models.insert(want.digest);
      }
    }
    return lack;
  }

  void await_confirmation(SnapshotId snapshot, const Digest& submission, Duration waited, const Done& done) {
    const std::string confirmed = catalog_.get(name_of(snapshot)).content().confirmed();
    if (!confirmed.empty() || waited >= context_.patience) {
      done(confirmed == submission.bytes() ? Saved::yes : Saved::unavailable);
      return;
    }
    context_.count("seal_awaited_confirmation");
    std::ranges::for_each(followers_, &Follower::refresh);
    const Duration delay = std::clamp(waited / 4, first_look, longest_look);
    context_.runtime.after(delay, [=, this] { await_confirmation(snapshot, submission, waited + delay, done); });
  }

  void await_polls(const Polls& polls, std::uint64_t since_slot, Duration waited, Done done) {
    const std::size_t polled = context_.healthy ? polls.finished_while_healthy() + 1 : 0;
    const bool has_majority = polled >= context_.center.majority();
    if (polled == context_.center.replicas || (has_majority && context_.witness.recovered_slot() <= since_slot)) {
      rows_.flush_all([done = std::move(done)](bool synced) { done(synced ? Saved::yes : Saved::disk_full); });
    } else if (waited >= (has_majority || !keeps_up() ? context_.patience / 10 : context_.patience)) {
      done(Saved::unavailable);
    } else {
      const Duration delay = std::clamp(waited / 4, first_look, longest_look);
      context_.runtime.after(
          delay, [=, this, done = std::move(done)] { await_polls(polls, since_slot, waited + delay, done); });
    }
  }

  void accepted(const Record& submission) {
    if (context_.healthy && events_.accepted) {
      context_.runtime.after({}, [this, submission] {
        events_.accepted(*snapshot_of(submission), to_digest(submission.content().confirmed()));
      });
    }
  }

  void serve(std::uint32_t from, const Request& request, const std::vector<Blob>& blobs, const Respond& respond) {
    if (request.has_pull()) {
      server_.serve(from, request, blobs, [this, respond, excused = excuses_.polled(from, request.pull())](Reply page) {
        page.set_excused(excused);
        page.set_owes_history(context_.owes_history);
        respond(std::move(page));
      });
      return;
    }
    // The sibling has regained a record, and is not healthy until others have copied its blobs.
    if (context_.healthy && !request.survey().wants().empty()) {
      if (const Record own = catalog_.get(request.survey().wants(0).record()); own.lost() && !own.has_content()) {
        std::ranges::for_each(followers_, &Follower::refresh);
      }
    }
    if (request.has_past_limits() && context_.healthy) {
      respond(expiry_.past_limits());
      return;
    }
    // The sealer may have heard of the submission late. But each majority has a replica that knows when it came.
    const bool asks_for_a_seal = !request.write().attempts().empty() && !request.write().mark().seen().empty();
    if (asks_for_a_seal && events_.overdue && events_.overdue(*snapshot_of(request.write()))) {
      context_.count("seal_past_the_deadline");
      return;
    }
    if (request.write().attempts().empty() || !blobs.empty() || !events_.rebuild) {
      server_.serve(from, request, blobs, respond);
      return;
    }
    events_.rebuild(*snapshot_of(request.write()), [this, from, request, respond](const auto& bundle) {
      // The seal names the other blobs by their digests.
      const bool same = bundle && bundle->seal.digest.bytes() == request.write().attempts(0).seal();
      server_.serve(from, request, same ? blobs_of(*bundle) : std::vector<Blob>(), respond);
    });
  }

  void caught_up(bool owes_history) {
    context_.owes_history = owes_history;
    if (!context_.healthy) {
      become_healthy();
    }
  }

  void become_healthy() {
    context_.healthy = true;
    hosts_.begin_tenure(catch_up_.rests_on_all_replicas());
    inheritance_.settle();
    catalog_.keep_ages();
    for (const Record& record : catalog_.undecided()) {
      changed({}, record);
    }
    excuses_.start();
    repair_.wake();
    garbage_collector_.start();
    keep_house();
    losses_.start(catch_up_.rests_on_override());
  }

  /// Events run later, so that their handlers may call the store.
  void changed(const Record& before, const Record& after) {
    const auto snapshot = snapshot_of(after);
    if (snapshot && (!context_.healthy || after.decided())) {
      return;
    }
    if (after.content().confirmed() != before.content().confirmed()) {
      context_.runtime.after({}, [this, snapshot, digest = to_digest(after.content().confirmed())] {
        snapshot ? events_.confirmed(*snapshot, digest) : events_.model(digest);
      });
    } else if (snapshot && !after.content().seen().empty()) {
      takeover_.watch(*snapshot);
      excuses_.excuse_disconnected();
    }
  }

  /// A start copies what it lacks before it is healthy.
  void note_loss() {
    if (context_.healthy) {
      repair_.note_loss();
    }
  }

  void on_damage() {
    note_loss();
    scrub_.on_damage();
  }

  void keep_house() {
    inheritance_.look_at_archive();
    expiry_.step();
    blob_index_.empty_trash();
    blob_index_.try_refused_again([this] {
      note_loss();
      repair_.wake();
    });
    context_.runtime.after(housekeeping_interval, [this] { keep_house(); });
  }

  Context context_;
  Events events_;
  Disk& disk_;
  Rows rows_;
  Notes notes_{rows_};
  BlobIndex blob_index_;
  Catalog catalog_;
  Inheritance inheritance_{context_, rows_, catalog_, blob_index_, disk_};
  SparedNotes spared_notes_{context_,
                            rows_,
                            catalog_,
                            blob_index_,
                            {.write =
                                 [this](const std::string& key, center::Note note, Done done) {
                                   keep_note(key, note);
                                   write_note(key, std::move(note), std::move(done));
                                 },
                             .lacks = [this] { note_loss(); }}};
  Hosts hosts_;
  Calls calls_;
  SplitVotes split_votes_;
  Server server_;
  Excuses excuses_;
  Majority majority_;
  Finder finder_;
  Takeover takeover_;
  Repair repair_;
  BlobScrub scrub_;
  GarbageCollector garbage_collector_;
  Expiry expiry_;
  std::deque<Follower> followers_;
  CatchUp catch_up_;
  Regained regained_{context_, catalog_, blob_index_, calls_, finder_};
  LostFiles lost_files_{context_, rows_, catalog_, regained_};
  Salvage salvage_{context_,
                   catalog_,
                   blob_index_,
                   finder_,
                   {.roster_of = events_.roster_of, .spare_everywhere = [this](const Digest& model, Done done) {
                      spared_notes_.note_for_all(model.bytes(), std::move(done));
                    }}};
  LostSolutions lost_solutions_;
  Losses losses_{context_, rows_, catalog_, followers_, lost_solutions_, events_.ready};
};

}  // namespace

std::unique_ptr<ReplicatedStore> ReplicatedStore::create(ReplicaId self, Center center, Retention retention,
                                                         Witness& witness, Runtime& runtime, Disk& disk,
                                                         Link<center::StoreMessage>& link, Events events,
                                                         std::uint64_t host, std::optional<std::uint64_t> former_host) {
  Context context = make_context(self, std::move(center), runtime, witness, events);
  context.host = host;
  context.former_host = former_host;
  return std::make_unique<StoreOfThree>(std::move(context), retention, disk, link, std::move(events));
}

}  // namespace tieline::store
