// One update of a center's book of alarms, for all who were waiting when it began.

#include <fmt/format.h>

#include <algorithm>

#include "api/constraints/desk.hpp"
#include "base/microseconds.hpp"
#include "node/identity/impatience.hpp"
#include "node/replica.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using center::AcknowledgementInbox;
using node::Answer;
using node::Answered;
using node::Obstacle;
using node::Refusal;
using node::then;
using store::Saved;

constexpr Duration siblings_awaited_for = 2s;
/// A book that is not saved can be made again, so a reader does not wait long for that.
constexpr Duration saving_awaited_for = 1s;
/// After this, the list goes on without a past solution that cannot be read.
constexpr Duration unreadable_awaited_for = 10s;
/// In one pass. Further alarms end without that check, and at worst are raised again.
constexpr std::size_t most_rebuilt = 64;
constexpr int ended_in_a_note = 100;

Refusal without_majority() {
  return {Obstacle::unavailable, "too few of this center's replicas answer to be sure of its alarms; ask a sibling"};
}

}  // namespace

/// Its steps follow each other as they stand here.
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
    node::compute_answer(runtime_, alarm_urgency, std::move(work),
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
      find_sources();
      return;
    }
    auto work = [note, is_stale = edition_.possibly_stale] {
      return Edition{note, std::make_shared<const AlarmBook>(book_in(*note)), Digest::of(note->value()), {}, is_stale};
    };
    node::compute_answer(runtime_, alarm_urgency, std::move(work),
                         or_fail<Edition>([self = shared_from_this()](Edition read) {
                           self->edition_ = std::move(read);
                           self->find_sources();
                         }));
  }

  void find_sources() {
    desk_->sources_->find_new(edition_.book, edition_.possibly_stale, [self = shared_from_this()](auto answer) {
      const auto* refusal = std::get_if<Refusal>(&answer);
      if (refusal == nullptr) {
        self->sources_ = std::get<0>(std::move(answer));
        self->read_inboxes();
      } else if (self->edition_.possibly_stale) {
        self->fail(*refusal);
      } else if (self->go_on_unsure(*refusal)) {
        self->find_sources();
      }
    });
  }

  void read_inboxes() {
    const std::vector<store::KeyedNote> inboxes = inboxes_in(store_);
    std::vector<std::uint64_t> versions;
    versions.reserve(inboxes.size());
    for (const auto& [key, note] : inboxes) {
      versions.push_back(note.version());
    }
    if (std::exchange(edition_.inbox_versions, versions) == versions) {
      take_next();
      return;
    }
    edit([this, inboxes](AlarmBook& book) { is_concluded_ = !take_inboxes(book, inboxes); }, &Pass::conclude);
  }

  void take_next() {
    if (sources_.empty()) {
      is_inbox_written_ || writers_.empty() ? archive_ended() : write_inbox();
      return;
    }
    const AlarmSource source = sources_.front();
    sources_.pop_front();
    desk_->sources_->constraints(
        source, [self = shared_from_this(), source](const Answer<Shared<Constraints>>& answer) {
          if (const auto* refusal = std::get_if<Refusal>(&answer)) {
            self->may_pass_over(source, *refusal) ? self->runtime_.after({}, [self] { self->take_next(); })
                                                  : self->fail(*refusal);
            return;
          }
          self->is_concluded_ = false;
          self->edit([source, constraints = std::get<0>(answer)](AlarmBook& book) { take(book, source, *constraints); },
                     &Pass::conclude);
        });
  }

  bool may_pass_over(const AlarmSource& source, const Refusal& refusal) {
    if (source.has_study()) {
      return true;  // The next pass tries again.
    }
    if (std::ranges::all_of(sources_, &AlarmSource::has_study)) {
      return false;
    }
    desk_->unreadable_since_ = desk_->unreadable_since_.value_or(runtime_.now());
    return refusal.obstacle != Obstacle::unavailable ||
           runtime_.now() >= *desk_->unreadable_since_ + unreadable_awaited_for;
  }

  /// After each source and acknowledgement, so that the book does not depend on how many a pass finds.
  void conclude() {
    if (is_concluded_ || !book().has_solution()) {
      take_next();
      return;
    }
    desk_->sources_->constraints(
        book().solution(), [self = shared_from_this()](const Answer<Shared<Constraints>>& answer) {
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
    if (!has_shown(book(), request.seen())) {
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
    const std::string key = inbox_key(replica_.setup().self);
    center::Note note = store_.note(key);
    AcknowledgementInbox inbox = still_in_doubt(note, edition_.note->version() + 1);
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
      self->read_inboxes();
    });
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
  bool is_concluded_ = true;          ///< Nothing has been taken that could end an alarm.
  std::shared_ptr<AlarmBook> draft_;  ///< Null until something may have changed.
  std::deque<AlarmSource> sources_;   ///< Yet to be taken.
  Shared<Constraints> solution_;      ///< The draft's.
};

void Desk::start_pass() {
  if (!is_passing_ && !(readers_.empty() && writers_.empty())) {
    is_passing_ = true;
    std::make_shared<Pass>(shared_from_this())->begin();
  }
}

}  // namespace tieline::api
