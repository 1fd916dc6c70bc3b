#include "api/constraints/desk.hpp"

#include "node/replica.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using node::Answer;
using node::Answered;
using node::Obstacle;
using node::Refusal;
using node::then;

/// Unasked, the first replica takes in a solution so long after it, and each sibling as much later.
constexpr int seconds_to_a_turn = 3;
/// Or so many more, if solves follow each other without a pause.
constexpr int seconds_yielded_to_solves = 30;

}  // namespace

std::shared_ptr<Desk> Desk::start(node::Replica& replica, node::ClientService& service, node::StudyService& studies) {
  auto desk = std::make_shared<Desk>(replica, service, studies);
  desk->review();
  return desk;
}

Desk::Desk(node::Replica& replica, node::ClientService& service, node::StudyService& studies)
    : replica_(replica),
      service_(service),
      runtime_(replica.runtime()),
      store_(replica.store()),
      sources_(std::make_shared<Sources>(replica, service, studies)) {}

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
    const bool has_estimate = !self->sources_->new_estimates(self->known_book()).empty();
    const bool is_behind = has_estimate || (latest && latest->chain.bytes() != self->known_book().solution().digest());
    const auto place = static_cast<int>(self->replica_.setup().self.index);
    const int due = has_estimate ? place
                                 : (place + 1) * seconds_to_a_turn +
                                       (self->replica_.rounds().is_solving() ? seconds_yielded_to_solves : 0);
    self->seconds_behind_ = is_behind ? self->seconds_behind_ + 1 : 0;
    if (self->seconds_behind_ > due) {
      self->seconds_behind_ = -seconds_to_a_turn;  // So that what cannot be read is not tried every second.
      self->update(false, [](const auto& /*edition*/) {});
    }
  });
}

void Desk::update(bool allow_stale, Answered<Edition> done) {
  readers_.push_back({allow_stale, std::move(done)});
  start_pass();
}

void Desk::live(bool allow_stale, const Answered<LiveList>& done) {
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
    self->sources_->constraints(book.shown(), [=](const Answer<Shared<Constraints>>& answer) {
      // Estimates are in memory only. The alarms that one has raised stand without it.
      const auto* refusal = std::get_if<Refusal>(&answer);
      const bool is_gone = refusal != nullptr && refusal->obstacle == Obstacle::not_found;
      if (const AlarmBook& known = *edition.book;
          refusal != nullptr && known.shown().has_study() && known.has_solution() && (is_gone || allow_stale)) {
        self->sources_->constraints(known.solution(),
                                    answer_with(known.solution(), edition.possibly_stale || !is_gone));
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

void Desk::handover(WallTime since, const Answered<Handover>& done) {
  constexpr std::size_t most_notes = 500;
  auto gather = [self = shared_from_this(), since, done](const Edition& edition) {
    auto notes = ended_notes(self->store_, since, most_notes + 1);
    if (notes.size() > most_notes) {
      done(Refusal{Obstacle::too_large, "too many alarms have ended since then for one answer; ask for a later time"});
      return;
    }
    auto work = [book = edition.book, notes = std::move(notes), since] {
      return Handover{book, alarms_since(since, *book, notes)};
    };
    node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
  };
  update(false, then<Edition>(done, std::move(gather)));
}

}  // namespace tieline::api
