// One update of a center's book of alarms, for all who were waiting when it began.

#include <fmt/format.h>

#include <algorithm>

#include "api/constraints/conversion.hpp"
#include "api/constraints/desk.hpp"
#include "api/constraints/ending.hpp"
#include "api/constraints/listing.hpp"
#include "base/microseconds.hpp"
#include "node/identity/impatience.hpp"
#include "node/replica.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using center::AcknowledgementNote;
using node::Answer;
using node::Answered;
using node::Obstacle;
using node::Refusal;
using node::then;
using store::Saved;

constexpr Duration siblings_awaited_for = 2s;
/// A book that is not saved can be made again, so a reader does not wait long for that.
constexpr Duration saving_awaited_for = 1s;
/// After this, the list goes on without a solution that cannot be read.
constexpr Duration unreadable_awaited_for = 10s;
constexpr int ended_in_a_note = 100;

constexpr std::size_t rebuilt_at_once = 16;
/// After one source or acknowledgement. A state costs in proportion to the area, and readers wait meanwhile.
std::size_t most_rebuilt(const Constraints& solution) {
  constexpr std::size_t most_elements = 400'000;
  return std::clamp(most_elements / (solution.element_count() + 1), rebuilt_at_once, 64 * rebuilt_at_once);
}

Refusal without_majority() {
  return {Obstacle::unavailable, "too few of this center's replicas answer to be sure of its alarms; ask a sibling"};
}

Refusal unconfirmed(Saved saved) {
  return {saved == Saved::disk_full ? Obstacle::disk_full : Obstacle::unavailable,
          "this center's replicas could not confirm the acknowledgement; send it again"};
}

}  // namespace

/// Its steps follow each other as they stand here.
class Desk::Pass : public std::enable_shared_from_this<Pass> {
 public:
  Pass(std::shared_ptr<Desk> desk, Waiting waiting)
      : desk_(std::move(desk)),
        readers_(std::move(waiting.readers)),
        writers_(std::move(waiting.writers)),
        edition_(desk_->known_) {
    desk_->waiting_ = next_;
  }

  void begin() { sync(&Pass::read_book); }

 private:
  using Step = void (Pass::*)();
  using Notes = std::vector<std::pair<std::string, AcknowledgementNote>>;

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
        pass_old_notes(*self->draft_);
      }
      change(*self->draft_);
      return true;
    };
    node::compute_answer(runtime_, alarm_urgency, std::move(work),
                         or_fail<bool>([self = shared_from_this(), next](bool) { std::invoke(next, self); }));
  }

  [[nodiscard]] const AlarmBook& book() const { return draft_ ? *draft_ : *edition_.book; }

  /// Goes on once the siblings have what this replica has sent, or it has what they have.
  store::ReplicatedStore::Done with_majority(Step next) {
    return node::within(siblings_awaited_for, runtime_, [self = shared_from_this(), next](Saved saved) {
      if (saved == Saved::yes || saved == Saved::disk_full || self->go_on_unsure(without_majority())) {
        std::invoke(next, self);
      }
    });
  }

  void sync(Step next) {
    edition_.possibly_stale ? std::invoke(next, this) : store_.sync_with_siblings(with_majority(next));
  }

  /// For a note that the book rests on. On a full disk it waits in memory.
  void keep(const store::KeyedNote& keyed, Step next) {
    store_.keep_note(keyed.first, keyed.second);
    edition_.possibly_stale ? std::invoke(next, this)
                            : store_.write_note(keyed.first, keyed.second, with_majority(next));
  }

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
      convert_book();
      return;
    }
    auto work = [note, is_stale = edition_.possibly_stale] {
      return Edition{note, std::make_shared<const AlarmBook>(parsed<AlarmBook>(*note)), Digest::of(note->value()),
                     is_stale};
    };
    node::compute_answer(runtime_, alarm_urgency, std::move(work),
                         or_fail<Edition>([self = shared_from_this()](Edition read) {
                           self->edition_ = std::move(read);
                           self->convert_book();
                         }));
  }

  void convert_book() {
    const auto inboxes = book().form() == book_form ? std::vector<store::KeyedNote>() : inboxes_in(store_);
    if (book().form() == book_form || (edition_.note->version() == 0 && inboxes.empty())) {
      read_notes();
      return;
    }
    needs_rows_ = true;
    is_concluded_ = false;
    const auto change = [this, inboxes,
                         solution = sources_.source_of(SnapshotId{book().solution().snapshot()})](AlarmBook& book) {
      converted_ = convert(book, inboxes);
      if (book.has_solution()) {
        book.mutable_solution()->set_slot(solution.slot());
        book.mutable_solution()->set_model(solution.model());
        book.mutable_shown()->set_model(solution.model());
      }
    };
    edit(change, &Pass::keep_converted_ids);
  }

  void keep_converted_ids() {
    const std::string& model = book().shown().model();
    model.empty() ? keep_converted_notes()
                  : keep(ids_note(model, {}, runtime_.wall_time()), &Pass::keep_converted_notes);
  }

  void keep_converted_notes() {
    converted_.acknowledgements().empty() ? read_notes() : keep(keyed(converted_), &Pass::read_notes);
  }

  /// Before the sources are sought, so that those which the notes name are found.
  void read_notes() {
    for (Writer& writer : std::exchange(writers_, {})) {
      writer.saved_key.empty() || will_find(book(), writer.saved_key) ? writers_.push_back(std::move(writer))
                                                                      : writer.done(unconfirmed(Saved::unavailable));
    }
    const std::vector<store::KeyedNote> found = awaited_acknowledgements(store_, book());
    const auto parse = [this, found](AlarmBook& /*book*/) {
      for (const auto& [key, note] : found) {
        notes_.emplace_back(key, parsed<AcknowledgementNote>(note));
      }
    };
    found.empty() ? find_sources() : edit(parse, &Pass::find_sources);
  }

  void find_sources() {
    sources_.find_new({shared_from_this(), &book()}, edition_.possibly_stale, [self = shared_from_this()](auto answer) {
      const auto* refusal = std::get_if<Refusal>(&answer);
      if (refusal == nullptr) {
        self->awaited_ = std::get<0>(std::move(answer));
        self->conclude();
      } else if (self->edition_.possibly_stale) {
        self->fail(*refusal);
      } else if (self->go_on_unsure(*refusal)) {
        self->find_sources();
      }
    });
  }

  /// A note is taken as soon as the book has what its operator saw, and otherwise after all else.
  void take_next() {
    const auto is_ready = [this](const auto& keyed) {
      return awaited_.empty() || std::ranges::all_of(keyed.second.acknowledgements(),
                                                     [this](const auto& each) { return is_due(book(), each); });
    };
    if (std::ranges::any_of(notes_, is_ready)) {
      const auto ready = std::make_shared<Notes>();
      for (auto& each : std::exchange(notes_, {})) {
        (is_ready(each) ? *ready : notes_).push_back(std::move(each));
      }
      take([ready](AlarmBook& book) { take_notes(book, *ready); });
    } else if (awaited_.empty()) {
      list_rows();
    } else if (awaited_.front().lack() == AlarmSource::FAILED) {
      sources_.date(awaited_.front(),
                    [self = shared_from_this()](const auto& dated) { self->take_without_rows(dated); });
    } else if (const std::string& shown = book().shown().model();
               sources_.has_ids(awaited_.front().model()) && (shown.empty() || sources_.has_ids(shown))) {
      read_source();
    } else {
      sync(&Pass::inherit_ids);  // A sibling's book may have come before its note of the IDs.
    }
  }

  static void take_notes(AlarmBook& book, const Notes& notes) {
    for (const auto& [key, note] : notes) {
      bool is_done = true;
      for (const center::Acknowledgement& given : note.acknowledgements()) {
        api::acknowledge(book, given);
        is_done = is_done && (is_due(book, given) || is_older(given.shown(), book.shown()));
      }
      if (is_done) {
        set_taken(book, key);
      }
    }
  }

  void take(std::function<void(AlarmBook&)> change) {
    ++steps_;
    is_concluded_ = false;
    edit(std::move(change), &Pass::conclude);
  }

  void inherit_ids() {
    const std::string model = awaited_.front().model();
    if (sources_.has_ids(model)) {
      read_source();
      return;
    }
    sources_.inherit_ids(model, book().shown().model(), [self = shared_from_this(), model](const auto& answer) {
      const auto* refusal = std::get_if<Refusal>(&answer);
      refusal != nullptr
          ? self->miss_source(*refusal)
          : self->keep(ids_note(model, std::get<0>(answer), self->runtime_.wall_time()), &Pass::read_source);
    });
  }

  void read_source() {
    if (awaited_.front().has_study()) {
      with_solution(&Pass::take_source);
    } else {
      solution_.reset();
      take_source();
    }
  }

  void take_source() {
    sources_.constraints(awaited_.front(), {}, [self = shared_from_this()](const Answer<Shared<Constraints>>& answer) {
      if (const auto* refusal = std::get_if<Refusal>(&answer)) {
        self->miss_source(*refusal);
        return;
      }
      const AlarmSource source = std::move(self->awaited_.front());
      self->awaited_.pop_front();
      self->solution_ = source.has_study() ? self->solution_ : std::get<0>(answer);
      self->needs_rows_ = true;
      self->take([self, source, constraints = std::get<0>(answer)](AlarmBook& book) {
        api::take(book, source, *constraints, self->solution_.get());
        self->shown_ = book.shown().turn() == book.turn() ? constraints : self->shown_;
      });
    });
  }

  void miss_source(const Refusal& refusal) {
    AlarmSource source = awaited_.front();
    if (refusal.obstacle == Obstacle::unavailable && !source.has_study() &&
        !store_.has_lost(SnapshotId{source.snapshot()})) {
      desk_->unreadable_since_ = desk_->unreadable_since_.value_or(runtime_.now());
      if (runtime_.now() < *desk_->unreadable_since_ + unreadable_awaited_for) {
        fail(refusal);
        return;
      }
    }
    // Every pass tries an estimate again.
    if (source.has_study() && std::ranges::count(book().recent(), source.study(), &AlarmSource::study) > 0) {
      awaited_.pop_front();
      runtime_.after({}, [self = shared_from_this()] { self->take_next(); });
      return;
    }
    set_lack(source, AlarmSource::UNREADABLE, refusal.message);
    take_without_rows(source);
  }

  void take_without_rows(const AlarmSource& source) {
    awaited_.pop_front();
    solution_ = source.has_study() ? solution_ : nullptr;
    take([source](AlarmBook& book) { take_unassessed(book, source); });
  }

  /// Reads the book's into `solution_`, if it can.
  void with_solution(Step next) {
    if (solution_ || !book().has_solution() || book().solution().lack() != AlarmSource::NOTHING) {
      std::invoke(next, this);
      return;
    }
    sources_.constraints(book().solution(), {}, [self = shared_from_this(), next](const auto& answer) {
      if (const auto* solution = std::get_if<Shared<Constraints>>(&answer)) {
        self->solution_ = *solution;
      }
      std::invoke(next, self);
    });
  }

  /// After each source and acknowledgement, so that the book does not depend on how many a pass finds.
  void conclude() { is_concluded_ ? take_next() : with_solution(&Pass::judge_alarms); }

  void judge_alarms() {
    if (!solution_) {
      take_next();  // Nothing returns or ends without it.
      return;
    }
    rebuilds_left_ = most_rebuilt(*solution_);
    const auto change = [this](AlarmBook& book) {
      judge(book, *solution_);
      check(book, {});
    };
    edit(change, &Pass::rebuild_states);
  }

  void check(AlarmBook& book, const RebuiltStates& states) {
    rebuilds_left_ -= std::min(states.size(), rebuilds_left_);
    to_rebuild_ = check_states(book, *solution_, states, std::min(rebuilds_left_, rebuilt_at_once));
    end_cleared(book);
  }

  void rebuild_states() {
    if (to_rebuild_.empty()) {
      take_next();
      return;
    }
    const auto states = std::make_shared<RebuiltStates>();
    const std::vector<solver::OutageKey> keys = std::exchange(to_rebuild_, {});
    for (const solver::OutageKey key : keys) {
      auto note = [self = shared_from_this(), states, key, count = keys.size()](const Answer<node::AreaRead>& answer) {
        const auto* area = std::get_if<node::AreaRead>(&answer);
        (*states)[key] = area != nullptr ? area->report : nullptr;
        if (states->size() == count) {
          self->edit([self, states](AlarmBook& book) { self->check(book, *states); }, &Pass::rebuild_states);
        }
      };
      service_.area(solution_->solution(), key, std::move(note));
    }
  }

  /// If the shown source can no longer be read, its rows stay, and a new alarm has only what it says of itself.
  void list_rows() {
    if (!needs_rows_ || !book().has_shown()) {
      archive_ended();
      return;
    }
    const auto list = [self = shared_from_this()](const Answer<Shared<Constraints>>& answer) {
      const auto* shown = std::get_if<Shared<Constraints>>(&answer);
      if (shown == nullptr) {
        self->archive_ended();
        return;
      }
      const auto change = [shown = *shown](AlarmBook& book) {
        summarise(*book.mutable_shown(), *shown);
        *book.mutable_list() = list_of(*shown, book);
      };
      self->edit(change, &Pass::archive_ended);
    };
    shown_ ? list(shown_) : sources_.constraints(book().shown(), {}, list);
  }

  /// Those that ended in this pass stay, so that a repeated acknowledgement still finds them.
  void archive_ended() {
    const int count = edition_.book->ended_size();
    if (!draft_ || edition_.possibly_stale || count < ended_in_a_note) {
      bind();
      return;
    }
    auto [key, note] = ended_note(book(), count);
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
    const auto change = [this](AlarmBook& book) {
      book.set_form(book_form);
      forget_acknowledgements(book);
      if (std::string bytes = book.SerializeAsString(); bytes != edition_.note->value()) {
        const auto note = std::make_shared<center::Note>();
        note->set_version(next_version(edition_.note->version(), book, steps_));
        note->set_value(std::move(bytes));
        edition_.digest = Digest::of(note->value());
        edition_.note = note;
        edition_.book = draft_;
        is_saved_ = false;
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
    AcknowledgementNote note;
    for (Writer& writer : std::exchange(writers_, {})) {
      if (!writer.saved_key.empty()) {
        writer.done(Acknowledged{writer.results, edition_.book});
      } else if (admit(writer, note)) {
        writers_.push_back(std::move(writer));
      }
    }
    if (!writers_.empty()) {
      save_note(note);
    }
    end();
  }

  /// False if it has been answered.
  bool admit(Writer& writer, AcknowledgementNote& note) {
    const AcknowledgementRequest& request = writer.request;
    if (!request.may_act()) {
      writer.done(node::given_up());
      return false;
    }
    const std::int64_t now_us = microseconds_of(runtime_.wall_time());
    desk_->last_place_us_ = std::max({now_us, book().clock_us() + 1, desk_->last_place_us_ + 1});
    std::optional<Admission> admission = api::admit(book(), request, now_us, desk_->last_place_us_);
    if (!admission) {
      writer.done(
          Refusal{Obstacle::conflict,
                  fmt::format("nothing was acknowledged: the live list has not shown snapshot {} lately, and is "
                              "now of {}; read it again",
                              raw(request.seen.snapshot), book().shown().snapshot())});
      return false;
    }
    writer.results = std::move(admission->results);
    if (admission->acknowledgement.covers().empty()) {
      writer.done(Acknowledged{writer.results, edition_.book});
      return false;
    }
    *note.add_acknowledgements() = std::move(admission->acknowledgement);
    return true;
  }

  void save_note(const AcknowledgementNote& acknowledgements) {
    auto [key, note] = keyed(acknowledgements);
    for (Writer& writer : writers_) {
      writer.saved_key = key;
    }
    store_.write_note(key, std::move(note), [desk = desk_, writers = std::exchange(writers_, {})](Saved saved) {
      if (saved == Saved::yes) {
        desk->enqueue({.writers = writers});
        return;
      }
      for (const Writer& writer : writers) {
        writer.done(unconfirmed(saved));
      }
    });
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
    runtime_.after({}, [desk = desk_, next = next_] {
      desk->waiting_.reset();
      desk->start_pass(std::exchange(*next, {}));
    });
  }

  std::shared_ptr<Desk> desk_;
  node::ClientService& service_ = desk_->service_;
  Runtime& runtime_ = desk_->runtime_;
  store::ReplicatedStore& store_ = desk_->store_;
  Sources& sources_ = *desk_->sources_;
  std::vector<Reader> readers_;
  std::vector<Writer> writers_;
  std::shared_ptr<Waiting> next_ = std::make_shared<Waiting>();
  Edition edition_;
  bool is_saved_ = true;
  std::shared_ptr<AlarmBook> draft_;  ///< Null until something may have changed.
  AcknowledgementNote converted_;
  std::deque<AlarmSource> awaited_;  ///< Yet to be taken, like the next.
  Notes notes_;
  std::uint64_t steps_ = 0;
  bool is_concluded_ = true;  ///< Nothing has been taken that could end an alarm.
  bool needs_rows_ = false;
  Shared<Constraints> solution_;  ///< The draft's, like the next, or null.
  Shared<Constraints> shown_;
  std::size_t rebuilds_left_ = 0;
  std::vector<solver::OutageKey> to_rebuild_;
};

void Desk::start_pass(Waiting waiting) {
  if (!waiting.readers.empty() || !waiting.writers.empty()) {
    std::make_shared<Pass>(shared_from_this(), std::move(waiting))->begin();
  }
}

}  // namespace tieline::api
