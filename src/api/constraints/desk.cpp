#include "api/constraints/desk.hpp"

#include <algorithm>
#include <iterator>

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
    if (!self->service_.healthy() || !self->waiting_.expired()) {
      return;
    }
    self->sources_->try_again(self->known_book());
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

void Desk::enqueue(Waiting more) {
  if (const std::shared_ptr<Waiting> next = waiting_.lock()) {
    std::ranges::move(more.readers, std::back_inserter(next->readers));
    std::ranges::move(more.writers, std::back_inserter(next->writers));
  } else {
    start_pass(std::move(more));
  }
}

void Desk::update(bool allow_stale, Answered<Edition> done) {
  enqueue({.readers = {{allow_stale, std::move(done)}}});
}

void Desk::live(bool allow_stale, const Answered<LiveList>& done) {
  update(allow_stale, then<Edition>(done, [done](const Edition& edition) {
           edition.book->has_shown() ? done(LiveList{edition.book, edition.digest, edition.possibly_stale})
                                     : done(Refusal{Obstacle::not_found, "no solution has been published yet"});
         }));
}

void Desk::acknowledge(AcknowledgementRequest request, Answered<Acknowledged> done) {
  enqueue({.writers = {{std::move(request), std::move(done)}}});
}

void Desk::handover(WallTime since, const Answered<Shared<Handover>>& done) {
  constexpr std::size_t most_notes = 500;
  auto gather = [self = shared_from_this(), since, done](const Edition& edition) {
    auto notes = ended_notes(self->store_, since, most_notes + 1);
    if (notes.size() > most_notes) {
      done(Refusal{Obstacle::too_large, "too many alarms have ended since then for one answer; ask for a later time"});
      return;
    }
    auto work = [book = edition.book, notes = std::move(notes), since] {
      return std::make_shared<Handover>(book, since, notes);
    };
    node::compute_answer(self->runtime_, Urgency::read, std::move(work),
                         then<std::shared_ptr<Handover>>(done, [self, done](const std::shared_ptr<Handover>& found) {
                           self->read_acknowledgements(found, acknowledgements_from(found->first_place_us()), done);
                         }));
  };
  update(false, then<Edition>(done, std::move(gather)));
}

void Desk::read_acknowledgements(std::shared_ptr<Handover> handover, const std::string& after,
                                 const Answered<Shared<Handover>>& done) {
  constexpr std::size_t page_notes = 64;
  constexpr std::size_t most_text_bytes = std::size_t{256} << 20;
  if (handover->text_bytes() > most_text_bytes) {
    done(Refusal{Obstacle::too_large, "the notes of these alarms are too long for one answer; ask for a later time"});
    return;
  }
  auto page = acknowledgements_after(store_, after, page_notes);
  if (page.empty()) {
    done(std::move(handover));
    return;
  }
  auto go_on = [self = shared_from_this(), handover, last = page.back().first, done](bool /*is_added*/) {
    self->read_acknowledgements(handover, last, done);
  };
  auto work = [handover, page = std::move(page)] {
    handover->add(page);
    return true;
  };
  node::compute_answer(runtime_, Urgency::read, std::move(work), then<bool>(done, std::move(go_on)));
}

// A model's elements get their IDs when the book first takes a source of it.
void Desk::constraints(SnapshotId solution, std::optional<Stage> stage, const Answered<Shared<Constraints>>& done) {
  const AlarmSource source = sources_->source_of(solution);
  const auto read = [sources = sources_, source, stage, done](const auto& /*edition*/) {
    sources->constraints(source, stage, done);
  };
  source.snapshot() > known_book().solution().snapshot() && !sources_->has_ids(source.model()) ? update(true, read)
                                                                                               : read(nullptr);
}

}  // namespace tieline::api
