#include "api/constraints/desk.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "node/identity/impatience.hpp"
#include "node/replica.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using center::AcknowledgementInbox;
using center::Alarm;
using node::Answer;
using node::Answered;
using node::Obstacle;
using node::Refusal;
using node::then;
using store::Saved;
using Result = Acknowledged::Result;

constexpr const char* book_key = "constraints/book";
constexpr std::string_view inbox_prefix = "constraints/inbox/";
constexpr std::string_view ended_prefix = "constraints/ended/";

constexpr Duration siblings_awaited_for = 2s;
/// A book that is not saved can be made again, so a reader does not wait long for that.
constexpr Duration saving_awaited_for = 1s;
/// After this, the list goes on without a past solution that cannot be read.
constexpr Duration unreadable_awaited_for = 10s;
/// Longer than a cycle, since every acknowledgement and every scrape reads the latest again.
constexpr Duration constraints_kept_for = 100s;
/// A center's first book reaches back so far.
constexpr Duration first_span = 10min;
constexpr std::size_t longest_backlog = 2880;
/// In one pass. Further alarms end without that check, and at worst are raised again.
constexpr std::size_t most_rebuilt = 64;
constexpr int ended_in_a_note = 100;
/// A book is made from one of the version before, so from the second after an inbox was saved, all have seen that. The
/// rest is slack.
constexpr std::uint64_t versions_in_doubt = 4;
/// Unasked, the first replica takes in a solution so long after it, and each sibling as much later.
constexpr int seconds_to_a_turn = 3;
/// Or so many more, if solves follow each other without a pause.
constexpr int seconds_yielded_to_solves = 30;

/// Keys sort as their times do.
std::string ended_key(std::int64_t time_us) {
  return fmt::format("{}{:020}", ended_prefix, std::max<std::int64_t>(time_us, 0));
}

std::string end_of(std::string_view prefix) {
  return fmt::format("{}\xff", prefix);
}

template <typename Message>
Message parsed(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) {
    throw std::runtime_error(fmt::format("a stored {} is malformed", message.GetTypeName()));
  }
  return message;
}

std::int64_t measured_at_us(const google::protobuf::RepeatedPtrField<peer::SealedArea>& areas, CenterId center) {
  const auto own = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  return own == areas.end() ? 0 : own->measured_at_us();
}

Refusal without_majority() {
  return {Obstacle::unavailable, "too few of this center's replicas answer to be sure of its alarms; ask a sibling"};
}

bool is_repeat(const Alarm& alarm, const AcknowledgementRequest& request) {
  if (!alarm.has_acknowledged()) {
    return false;
  }
  const center::Acknowledgement& last = *alarm.acknowledgements().rbegin();
  return last.snapshot() == raw(request.snapshot) && last.by() == request.by && last.note() == request.note;
}

/// Null if there is none that the request can mean.
const Alarm* alarm_meant(const AlarmBook& book, ConstraintId id, const AcknowledgementRequest& request) {
  if (const Alarm* alarm = find_alarm(book, id)) {
    return alarm;
  }
  // The first try may have ended it.
  const auto ended = std::ranges::find_if(
      book.ended(), [&](const Alarm& each) { return each.id() == raw(id) && is_repeat(each, request); });
  return ended == book.ended().end() ? nullptr : &*ended;
}

/// A repeat is saved under the time of its first try, which may have reached only a minority of the disks.
std::vector<Result> add_entries(const AlarmBook& book, const AcknowledgementRequest& request, WallTime now,
                                AcknowledgementInbox& inbox) {
  std::vector<Result> results;
  std::map<std::int64_t, AcknowledgementInbox::Entry> by_time;
  for (const ConstraintId id : request.ids) {
    const Alarm* alarm = alarm_meant(book, id, request);
    if (alarm == nullptr || !is_covered(book, *alarm, request.snapshot)) {
      results.push_back(alarm == nullptr ? Result::no_alarm : Result::raised_since);
      continue;
    }
    results.push_back(Result::saved);
    auto& entry =
        by_time[is_repeat(*alarm, request) ? alarm->acknowledgements().rbegin()->at_us() : microseconds_of(now)];
    entry.add_ids(raw(id));
    entry.add_first_snapshots(alarm->first_snapshot());
  }
  for (auto& [time_us, entry] : by_time) {
    center::Acknowledgement& given = *entry.mutable_acknowledgement();
    given.set_snapshot(raw(request.snapshot));
    given.set_at_us(time_us);
    given.set_by(request.by);
    given.set_note(request.note);
    *inbox.add_entries() = std::move(entry);
  }
  return results;
}

}  // namespace

/// One update of the book, for all who were waiting when it began. Its steps follow in the order of the source.
class Desk::Pass : public std::enable_shared_from_this<Pass> {
 public:
  explicit Pass(std::shared_ptr<Desk> desk)
      : desk_(std::move(desk)),
        readers_(std::exchange(desk_->readers_, {})),
        writers_(std::exchange(desk_->writers_, {})),
        edition_(desk_->known_) {}

  void begin() {
    store_.sync_with_siblings(node::within(siblings_awaited_for, runtime_, [self = shared_from_this()](Saved synced) {
      if (synced == Saved::yes || synced == Saved::disk_full || self->go_on_unsure(without_majority())) {
        self->read_book();
      }
    }));
  }

 private:
  using Step = void (Pass::*)();

  /// A callback that hands a value to `next`, and ends the pass with a refusal.
  template <typename Value, typename Next>
  Answered<Value> or_fail(Next next) {
    return then<Value>([self = shared_from_this()](const Refusal& refusal) { self->fail(refusal); }, std::move(next));
  }

  /// Has `change` alter the draft on a compute thread.
  void edit(std::function<void(AlarmBook&)> change, Step next) {
    auto work = [self = shared_from_this(), change = std::move(change)] {
      if (!self->draft_) {
        self->draft_ = std::make_shared<AlarmBook>(*self->edition_.book);
      }
      change(*self->draft_);
      return true;
    };
    node::compute_answer(runtime_, Urgency::read, std::move(work),
                         or_fail<bool>([self = shared_from_this(), next](bool) { std::invoke(next, self); }));
  }

  [[nodiscard]] const AlarmBook& book() const { return draft_ ? *draft_ : *edition_.book; }

  /// Refuses all who need a majority, and says whether anybody is left.
  bool go_on_unsure(const Refusal& refusal) {
    edition_.possibly_stale = true;
    refuse_writers(refusal);
    for (Reader& reader : std::exchange(readers_, {})) {
      reader.allows_stale ? readers_.push_back(std::move(reader)) : reader.done(refusal);
    }
    if (readers_.empty()) {
      end();
    }
    return !readers_.empty();
  }

  void read_book() {
    const auto note = std::make_shared<const center::Note>(store_.note(book_key));
    const auto rank = [](const center::Note& each) {
      return std::pair(each.version(), std::string_view(each.value()));
    };
    if (rank(*note) <= rank(*edition_.note)) {
      is_saved_ = rank(*note) == rank(*edition_.note);
      list_solutions();
      return;
    }
    auto work = [note, is_stale = edition_.possibly_stale] {
      return Edition{note,
                     std::make_shared<const AlarmBook>(parsed<AlarmBook>(note->value())),
                     Digest::of(note->value()),
                     {},
                     is_stale};
    };
    node::compute_answer(runtime_, Urgency::read, std::move(work),
                         or_fail<Edition>([self = shared_from_this()](Edition read) {
                           self->edition_ = std::move(read);
                           self->list_solutions();
                         }));
  }

  void list_solutions() {
    const node::SolutionRange range{
        .before = solutions_.empty() ? std::nullopt : std::optional(solutions_.front().snapshot),
        .limit = solutions_.size() + 2,
        .allow_stale = edition_.possibly_stale || !solutions_.empty()};
    service_.list_solutions(range, [self = shared_from_this(), range](const auto& answer) {
      if (const auto* refusal = std::get_if<Refusal>(&answer)) {
        if (range.allow_stale) {
          self->fail(*refusal);
        } else if (self->go_on_unsure(*refusal)) {
          self->list_solutions();
        }
        return;
      }
      const auto& listed = std::get<0>(answer);
      const bool has_more = std::ranges::all_of(listed, [&](const auto& each) { return self->keep_if_new(each); });
      has_more&& listed.size() == range.limit ? self->list_solutions() : self->plan();
    });
  }

  /// They come newest first.
  bool keep_if_new(const node::ListedSolution& listed) {
    const AlarmSource& taken = book().solution();
    // After a restore of every center, the book may be of a history that is lost.
    const bool is_of_another_history =
        solutions_.empty() && !edition_.possibly_stale && listed.digest.bytes() != taken.digest();
    const bool is_too_old =
        solutions_.size() == longest_backlog || (!book().has_solution() && !solutions_.empty() &&
                                                 listed.measured_at < solutions_.back().measured_at - first_span);
    if ((raw(listed.snapshot) <= taken.snapshot() && !is_of_another_history) || is_too_old) {
      return false;
    }
    solutions_.push_front(listed);
    return true;
  }

  void plan() {
    std::vector<AlarmSource> solved;
    for (const node::ListedSolution& listed : solutions_) {
      AlarmSource& source = solved.emplace_back();
      source.set_snapshot(raw(listed.snapshot));
      source.set_digest(listed.digest.bytes());
      source.set_measured_at_us(measured_at_us(replica_.ledger().outcome(listed.snapshot)->record.published().areas(),
                                               replica_.setup().self.center));
    }
    const std::vector<AlarmSource> estimates = desk_->new_estimates(book());
    auto next = estimates.begin();
    for (const AlarmSource& source : solved) {
      for (; next != estimates.end() && is_older(*next, source); ++next) {
        sources_.push_back(*next);
      }
      sources_.push_back(source);
    }
    sources_.insert(sources_.end(), next, estimates.end());
    take_inboxes();
  }

  void take_inboxes() {
    const std::vector<store::KeyedNote> inboxes = store_.notes(inbox_prefix, end_of(inbox_prefix), SIZE_MAX);
    std::vector<std::uint64_t> versions;
    for (const auto& [key, note] : inboxes) {
      versions.push_back(note.version());
    }
    if (std::exchange(edition_.inbox_versions, versions) == versions) {
      take_next();
      return;
    }
    const auto change = [inboxes](AlarmBook& book) {
      for (const auto& [key, note] : inboxes) {
        const auto inbox = parsed<AcknowledgementInbox>(note.value());
        for (const AcknowledgementInbox::Entry& entry : inbox.entries()) {
          api::acknowledge(book, entry);
        }
      }
    };
    edit(change, &Pass::conclude);
  }

  void take_next() {
    if (sources_.empty()) {
      is_inbox_written_ || writers_.empty() ? archive_ended() : write_inbox();
      return;
    }
    const AlarmSource source = sources_.front();
    sources_.pop_front();
    desk_->constraints_of(source, [self = shared_from_this(), source](const Answer<Shared<Constraints>>& answer) {
      if (const auto* refusal = std::get_if<Refusal>(&answer)) {
        self->may_pass_over(source, *refusal) ? self->runtime_.after({}, [self] { self->take_next(); })
                                              : self->fail(*refusal);
        return;
      }
      self->edit([source, constraints = std::get<0>(answer)](AlarmBook& book) { take(book, source, *constraints); },
                 &Pass::conclude);
    });
  }

  bool may_pass_over(const AlarmSource& source, const Refusal& refusal) {
    if (source.has_study()) {
      return true;  // The next pass tries again.
    }
    if (source.snapshot() == raw(solutions_.back().snapshot)) {
      return false;
    }
    desk_->unreadable_since_ = desk_->unreadable_since_.value_or(runtime_.now());
    return refusal.obstacle != Obstacle::unavailable ||
           runtime_.now() >= *desk_->unreadable_since_ + unreadable_awaited_for;
  }

  /// After each source and acknowledgement, so that the book does not depend on how many a pass finds.
  void conclude() {
    if (!book().has_solution()) {
      take_next();
      return;
    }
    desk_->constraints_of(book().solution(), [self = shared_from_this()](const Answer<Shared<Constraints>>& answer) {
      if (const auto* solution = std::get_if<Shared<Constraints>>(&answer)) {
        self->solution_ = *solution;
        self->edit([solution = *solution](AlarmBook& book) { judge(book, *solution); }, &Pass::rebuild_outages);
      } else {
        self->take_next();  // Nothing returns or ends without it.
      }
    });
  }

  void rebuild_outages() {
    using Rebuilt = std::vector<std::pair<solver::OutageKey, Shared<solver::AreaReport>>>;
    const std::vector<solver::OutageKey> keys = outages_to_rebuild(book(), most_rebuilt);
    const auto rebuilt = std::make_shared<Rebuilt>();
    const auto awaited = std::make_shared<std::size_t>(keys.size() + 1);
    const auto count_down = [self = shared_from_this(), rebuilt, awaited] {
      const auto change = [rebuilt, solution = self->solution_](AlarmBook& book) {
        for (const auto& [key, report] : *rebuilt) {
          take_rebuilt(book, *solution, key, *report);
        }
        end_cleared(book);
      };
      if (--*awaited == 0) {
        self->edit(change, &Pass::take_next);
      }
    };
    for (const solver::OutageKey key : keys) {
      service_.area(solution_->solution(), key, [key, rebuilt, count_down](const Answer<node::AreaRead>& answer) {
        if (const auto* area = std::get_if<node::AreaRead>(&answer)) {
          rebuilt->emplace_back(key, area->report);
        }
        count_down();
      });
    }
    count_down();
  }

  /// False if it was refused.
  bool admit(Writer& writer, AcknowledgementInbox& inbox) {
    const AcknowledgementRequest& request = writer.request;
    if (!request.may_act()) {
      writer.done(node::given_up());
      return false;
    }
    if (!has_shown(book(), request.snapshot)) {
      writer.done(
          Refusal{Obstacle::conflict,
                  fmt::format("nothing was acknowledged: the live list has not shown snapshot {} lately, and is "
                              "now of {}; read it again",
                              raw(request.snapshot), book().shown().snapshot())});
      return false;
    }
    writer.results = add_entries(book(), request, runtime_.wall_time(), inbox);
    return true;
  }

  void write_inbox() {
    is_inbox_written_ = true;
    const std::string key = fmt::format("{}{}", inbox_prefix, replica_.setup().self.index);
    center::Note note = store_.note(key);
    AcknowledgementInbox inbox;
    const auto earlier = parsed<AcknowledgementInbox>(note.value());
    const std::uint64_t version = edition_.note->version() + 1;
    for (const AcknowledgementInbox::Entry& entry : earlier.entries()) {
      if (entry.saved_by_version() == 0 || version <= entry.saved_by_version() + versions_in_doubt) {
        (*inbox.add_entries() = entry)
            .set_saved_by_version(entry.saved_by_version() > 0 ? entry.saved_by_version() : version);
      }
    }
    for (Writer& writer : std::exchange(writers_, {})) {
      if (admit(writer, inbox)) {
        writers_.push_back(std::move(writer));
      }
    }
    // A write that this disk has lost, and that was never confirmed, may still lie at a sibling.
    note.set_version(std::max<std::uint64_t>(note.version() + 1, microseconds_of(runtime_.wall_time())));
    note.set_value(inbox.SerializeAsString());
    store_.write_note(key, std::move(note), [self = shared_from_this()](Saved saved) {
      if (saved != Saved::yes) {
        self->refuse_writers({saved == Saved::disk_full ? Obstacle::disk_full : Obstacle::unavailable,
                              "this center's replicas could not confirm the acknowledgement; send it again"});
      }
      self->take_inboxes();
    });
  }

  /// Those that ended in this pass stay, so that a repeated acknowledgement still finds them.
  void archive_ended() {
    const int count = edition_.book->ended_size();
    if (!draft_ || edition_.possibly_stale || count < ended_in_a_note) {
      bind();
      return;
    }
    AlarmBook archive;
    archive.mutable_ended()->Add(book().ended().begin(), book().ended().begin() + count);
    center::Note note;
    note.set_version(1);
    note.set_value(archive.SerializeAsString());
    const std::string key =
        fmt::format("{}/{}", ended_key(std::ranges::max(archive.ended(), {}, &Alarm::ended_at_us).ended_at_us()),
                    Digest::of(note.value()).hex());
    store_.write_note(key, std::move(note),
                      node::within(saving_awaited_for, runtime_, [self = shared_from_this(), count](Saved saved) {
                        self->draft_->mutable_ended()->DeleteSubrange(0, saved == Saved::yes ? count : 0);
                        self->bind();
                      }));
  }

  /// Makes the draft the next edition, if it differs.
  void bind() {
    if (!draft_) {
      save();
      return;
    }
    const auto change = [self = shared_from_this()](const AlarmBook& book) {
      Edition& edition = self->edition_;
      if (std::string bytes = book.SerializeAsString(); bytes != edition.note->value()) {
        const auto note = std::make_shared<center::Note>();
        note->set_version(edition.note->version() + 1);
        note->set_value(std::move(bytes));
        edition.digest = Digest::of(note->value());
        edition.note = note;
        edition.book = self->draft_;
        self->is_saved_ = false;
      }
    };
    edit(change, &Pass::save);
  }

  void save() {
    if (edition_.possibly_stale) {
      answer();
      return;
    }
    desk_->known_ = edition_;
    desk_->unreadable_since_.reset();
    if (is_saved_) {
      answer();
      return;
    }
    store_.write_note(
        book_key, *edition_.note,
        node::within(saving_awaited_for, runtime_, [self = shared_from_this()](Saved) { self->answer(); }));
  }

  void answer() {
    for (const Reader& reader : readers_) {
      reader.done(edition_);
    }
    for (const Writer& writer : writers_) {
      writer.done(Acknowledged{writer.results, edition_.book});
    }
    end();
  }

  void refuse_writers(const Refusal& refusal) {
    for (const Writer& writer : std::exchange(writers_, {})) {
      writer.done(refusal);
    }
  }

  void fail(const Refusal& refusal) {
    refuse_writers(refusal);
    for (const Reader& reader : readers_) {
      reader.done(refusal);
    }
    end();
  }

  void end() {
    runtime_.after({}, [desk = desk_] {
      desk->is_passing_ = false;
      desk->start_pass();
    });
  }

  std::shared_ptr<Desk> desk_;
  node::Replica& replica_ = desk_->replica_;
  node::ClientService& service_ = desk_->service_;
  Runtime& runtime_ = desk_->runtime_;
  store::ReplicatedStore& store_ = desk_->store_;
  std::vector<Reader> readers_;
  std::vector<Writer> writers_;
  Edition edition_;
  bool is_saved_ = true;
  bool is_inbox_written_ = false;
  std::shared_ptr<AlarmBook> draft_;            ///< Null until something may have changed.
  std::deque<node::ListedSolution> solutions_;  ///< That the book lacks, the oldest first.
  std::deque<AlarmSource> sources_;             ///< Yet to be taken.
  Shared<Constraints> solution_;                ///< The draft's.
};

std::shared_ptr<Desk> Desk::start(node::Replica& replica, node::ClientService& service, node::StudyService& studies) {
  auto desk = std::make_shared<Desk>(replica, service, studies);
  desk->review();
  return desk;
}

Desk::Desk(node::Replica& replica, node::ClientService& service, node::StudyService& studies)
    : replica_(replica),
      service_(service),
      studies_(studies),
      runtime_(replica.runtime()),
      store_(replica.store()),
      constraints_(runtime_, 2, constraints_kept_for) {}

void Desk::review() {
  runtime_.after(1s, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) {
      return;
    }
    self->review();
    if (!self->service_.healthy() || self->is_passing_) {
      return;
    }
    const std::optional<ledger::Entry> latest = self->replica_.ledger().latest_published();
    const bool has_estimate = !self->new_estimates(self->known_book()).empty();
    const bool is_behind = has_estimate || (latest && latest->chain.bytes() != self->known_book().solution().digest());
    const auto place = static_cast<int>(self->replica_.setup().self.index);
    const int due = has_estimate ? place
                                 : (place + 1) * seconds_to_a_turn +
                                       (self->replica_.rounds().is_solving() ? seconds_yielded_to_solves : 0);
    self->seconds_behind_ = is_behind ? self->seconds_behind_ + 1 : 0;
    if (self->seconds_behind_ > due) {
      self->seconds_behind_ = 0;
      self->update(false, [](const auto& /*edition*/) {});
    }
  });
}

void Desk::update(bool allow_stale, Answered<Edition> done) {
  readers_.push_back({allow_stale, std::move(done)});
  start_pass();
}

void Desk::start_pass() {
  if (!is_passing_ && !(readers_.empty() && writers_.empty())) {
    is_passing_ = true;
    std::make_shared<Pass>(shared_from_this())->begin();
  }
}

std::vector<AlarmSource> Desk::new_estimates(const AlarmBook& book) const {
  std::vector<AlarmSource> found;
  for (const study::Study& study : replica_.studies().newest_first()) {
    if (!study.order->automatic() || !study.is_done()) {
      continue;
    }
    AlarmSource source;
    source.set_snapshot(study.order->snapshot());
    source.set_measured_at_us(measured_at_us(study.outcome->inputs().areas(), replica_.setup().self.center));
    source.set_study(raw(study.id()));
    *source.mutable_absent() = study.order->absent();
    const auto is_refused = [this](SnapshotId snapshot) {
      const std::optional<ledger::Entry> outcome = replica_.ledger().outcome(snapshot);
      return outcome ? outcome->record.has_incomplete() : store_.has_refused(snapshot);
    };
    if (!has_taken(book, source) && is_refused(SnapshotId{source.snapshot()})) {
      found.push_back(std::move(source));
    }
  }
  std::ranges::sort(found, {}, [](const AlarmSource& each) {
    return std::tuple(each.measured_at_us(), each.snapshot(), -each.absent_size(), each.study());
  });
  return found;
}

void Desk::constraints(const Shared<node::Solution>& solution, std::optional<Stage> stage,
                       Answered<Shared<Constraints>> done) {
  const auto load = [&](const Answered<Shared<Constraints>>& loaded) {
    auto build = [self = shared_from_this(), solution, stage, loaded](const node::AreaRead& area) {
      auto work = [=, &membership = self->replica_.setup().membership] {
        return std::make_shared<const Constraints>(solution, area, stage, membership);
      };
      node::compute_answer(self->runtime_, Urgency::read, std::move(work), loaded);
    };
    service_.area(solution, std::nullopt, then<node::AreaRead>(loaded, std::move(build)));
  };
  service_.has_expired(SnapshotId{solution->record.snapshot()})
      ? load(done)
      : constraints_.get({solution->digest, stage}, load, done);
}

void Desk::constraints_of(const AlarmSource& source, const Answered<Shared<Constraints>>& done) {
  if (source.has_study()) {
    constraints_.get(
        {Digest::of(node::study_name(study::StudyId{source.study()})), std::nullopt},
        [&](const auto& loaded) { constraints_of_estimate(source, loaded); }, done);
    return;
  }
  const std::pair key(Digest::from_bytes(source.digest()).value_or(Digest()), std::optional<Stage>());
  if (constraints_.has(key)) {
    constraints_.get(key, {}, done);
    return;
  }
  service_.solution(SnapshotId{source.snapshot()}, true,
                    then<node::SolutionRead>(done, [self = shared_from_this(), done](const node::SolutionRead& read) {
                      self->constraints(read.solution, std::nullopt, done);
                    }));
}

void Desk::constraints_of_estimate(const AlarmSource& source, const Answered<Shared<Constraints>>& done) {
  using SharedResult = node::StudyService::SharedResult;
  const auto build = [self = shared_from_this(), done](const SharedResult& result, const node::AreaRead& area) {
    auto work = [result, area, &membership = self->replica_.setup().membership] {
      return std::make_shared<const Constraints>(Shared<node::Solution>(result, &result->solution), area, std::nullopt,
                                                 membership);
    };
    node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
  };
  const auto read = [self = shared_from_this(), build, done](const SharedResult& result) {
    self->studies_.area(result, {}, {}, then<node::AreaRead>(done, std::bind_front(build, result)));
  };
  const auto found = [self = shared_from_this(), read, done](const study::Study& study) {
    study.is_done() ? self->studies_.result(study, then<SharedResult>(done, read))
                    : done(Refusal{Obstacle::unavailable, "this replica lacks the latest estimate; ask a sibling"});
  };
  studies_.find(study::StudyId{source.study()}, siblings_awaited_for, then<study::Study>(done, found));
}

void Desk::live(bool allow_stale, Answered<LiveList> done) {
  auto show = [self = shared_from_this(), allow_stale, done](const Edition& edition) {
    const AlarmBook& book = *edition.book;
    if (!book.has_shown()) {
      done(Refusal{Obstacle::not_found, "no solution has been published yet"});
      return;
    }
    const auto answer_with = [edition, done](const AlarmSource& source, bool is_stale) {
      return then<Shared<Constraints>>(done, [=](const Shared<Constraints>& constraints) {
        done(LiveList{edition.book, edition.digest, source, constraints, is_stale});
      });
    };
    self->constraints_of(book.shown(), [=](const Answer<Shared<Constraints>>& answer) {
      // Estimates are in memory only. The alarms that one has raised stand without it.
      const auto* refusal = std::get_if<Refusal>(&answer);
      const bool is_gone = refusal != nullptr && refusal->obstacle == Obstacle::not_found;
      if (const AlarmBook& known = *edition.book;
          refusal != nullptr && known.shown().has_study() && known.has_solution() && (is_gone || allow_stale)) {
        self->constraints_of(known.solution(), answer_with(known.solution(), edition.possibly_stale || !is_gone));
      } else {
        answer_with(known.shown(), edition.possibly_stale)(answer);
      }
    });
  };
  update(allow_stale, then<Edition>(done, std::move(show)));
}

void Desk::acknowledge(AcknowledgementRequest request, Answered<Acknowledged> done) {
  writers_.push_back({std::move(request), std::move(done)});
  start_pass();
}

void Desk::handover(WallTime since, Answered<Handover> done) {
  constexpr std::size_t most_notes = 500;
  const std::int64_t since_us = microseconds_of(since);
  auto gather = [self = shared_from_this(), since_us, done](const Edition& edition) {
    auto notes = self->store_.notes(ended_key(since_us), end_of(ended_prefix), most_notes + 1);
    if (notes.size() > most_notes) {
      done(Refusal{Obstacle::too_large, "too many alarms have ended since then for one answer; ask for a later time"});
      return;
    }
    auto work = [book = edition.book, notes = std::move(notes), since_us] {
      // A book that did not prevail may have left a note too. So the later word on an alarm counts.
      std::map<std::tuple<std::int64_t, std::uint64_t, std::uint64_t>, Alarm> found;
      const auto add = [&](const auto& alarms) {
        for (const Alarm& alarm : alarms) {
          if (alarm.ended_at_us() == 0 || alarm.ended_at_us() >= since_us) {
            found[{alarm.since_us(), alarm.first_snapshot(), alarm.id()}] = alarm;
          }
        }
      };
      for (const auto& [key, note] : notes) {
        add(parsed<AlarmBook>(note.value()).ended());
      }
      add(book->ended());
      add(book->alarms());
      Handover all{book};
      for (auto& [place, alarm] : found) {
        all.alarms.push_back(std::move(alarm));
      }
      return all;
    };
    node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
  };
  update(false, then<Edition>(done, std::move(gather)));
}

}  // namespace tieline::api
