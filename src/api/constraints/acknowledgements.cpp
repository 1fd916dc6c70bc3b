#include "api/constraints/acknowledgements.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

#include "api/constraints/excess.hpp"

namespace tieline::api {
namespace {

using center::Acknowledgement;
using center::Alarm;
using Result = AcknowledgementResult;

/// A list that the book has given.
struct Listed {
  const AlarmSource* shown = nullptr;
  const AlarmSource* last = nullptr;
  std::ptrdiff_t age = 0;  ///< How many have been shown since.
};

std::optional<Listed> find_list(const AlarmBook& book, const Seen& seen) {
  const auto fits = [&](const AlarmSource& source) {
    return source.snapshot() == raw(seen.snapshot) && seen.study.value_or(source.study()) == source.study();
  };
  // Estimates may have failed for longer than the book remembers.
  std::vector<const AlarmSource*> sources;
  if (book.has_shown() && (book.recent().empty() || book.shown().turn() < book.recent(0).turn())) {
    sources.push_back(&book.shown());
  }
  for (const AlarmSource& source : book.recent()) {
    sources.push_back(&source);
  }
  const auto is_shown = [&](const AlarmSource* each) {
    return was_shown(*each) || (each->was_newest() && each->turn() == book.shown().turn());
  };
  const AlarmSource* shown = nullptr;
  for (auto last = sources.begin(); last != sources.end(); ++last) {
    shown = is_shown(*last) ? *last : shown;
    if (shown != nullptr && fits(*shown) && seen.turn.value_or((*last)->turn()) == (*last)->turn()) {
      return Listed{shown, *last, std::count_if(last + 1, sources.end(), is_shown)};
    }
  }
  // The book that gave that turn may not have prevailed.
  return seen.turn ? find_list(book, {seen.snapshot, seen.study}) : std::nullopt;
}

/// The first try of a call may have ended them.
absl::flat_hash_map<ConstraintId, const Alarm*> ended_by(const AlarmBook& book, const AcknowledgementRequest& request) {
  absl::flat_hash_map<ConstraintId, const Alarm*> ended;
  for (const Alarm& alarm : book.ended()) {
    if (const Acknowledgement& last = acknowledgement_of(book, alarm);
        last.snapshot() == raw(request.seen.snapshot) && last.by() == request.by && last.note() == request.note) {
      ended[ConstraintId{alarm.id()}] = &alarm;
    }
  }
  return ended;
}

// The book that admitted it may have taken its sources in another order, or be of another history.
bool covers(const Acknowledgement& given, const Acknowledgement::Cover& cover, const Alarm& alarm) {
  if (cover.raised_snapshot() == alarm.raised_snapshot() && cover.raised_study() == alarm.raised_study()) {
    return true;
  }
  const AlarmSource& seen = given.shown();
  return std::pair(alarm.raised_at_us(), alarm.raised_snapshot()) <=
             std::pair(seen.measured_at_us(), seen.snapshot()) &&
         !is_much_worse(alarm, alarm.raised_excess(), cover.excess()) &&
         (is_now(cover.excess()) || !is_now(alarm.raised_excess()));
}

/// A proxy may deliver a call after a later one.
bool replaces(const Acknowledgement& given, const Acknowledgement& in_force) {
  const auto rank = [](const Acknowledgement& each) {
    return std::tuple(each.shown().measured_at_us(), each.shown().snapshot(), !each.shown().has_study(),
                      each.place_us(), each.id());
  };
  return rank(in_force) < rank(given);
}

void add_to_book(AlarmBook& book, Acknowledgement given) {
  auto& all = *book.mutable_acknowledgements();
  const auto place = std::ranges::lower_bound(all, given.id(), {}, &Acknowledgement::id) - all.begin();
  if (place == all.size() || all[static_cast<int>(place)].id() != given.id()) {
    given.clear_covers();
    *all.Add() = Acknowledgement(given);  // A cleared field keeps its memory.
    std::rotate(all.pointer_begin() + place, all.pointer_end() - 1, all.pointer_end());
  }
}

}  // namespace

std::optional<Admission> admit(const AlarmBook& book, const AcknowledgementRequest& request, std::int64_t now_us,
                               std::int64_t place_us) {
  const std::optional<Listed> list = find_list(book, request.seen);
  if (!list) {
    return std::nullopt;
  }
  Admission admission;
  Acknowledgement& given = admission.acknowledgement;
  given.set_snapshot(raw(request.seen.snapshot));
  given.set_at_us(now_us);
  given.set_place_us(place_us);
  given.set_by(request.by);
  given.set_note(request.note);
  *given.mutable_shown() = mark_of(*list->shown);
  *given.mutable_last() = mark_of(*list->last);
  const auto ended = ended_by(book, request);
  for (const ConstraintId id : request.ids) {
    const Alarm* alarm = find_alarm(book, id);
    if (const auto repeated = ended.find(id); alarm == nullptr && repeated != ended.end()) {
      alarm = repeated->second;
    }
    if (alarm == nullptr || alarm->raised_in_turn() > list->last->turn()) {
      admission.results.push_back(alarm == nullptr ? Result::no_alarm : Result::raised_since);
      continue;
    }
    admission.results.push_back(Result::saved);
    Acknowledgement::Cover& cover = *given.add_covers() = cover_of(*alarm);
    // Of an older list, the least can only raise it again sooner.
    *cover.mutable_excess() = list->age == 0 ? alarm->latest() : (list->age == 1 ? alarm->previous() : alarm->least());
  }
  set_id(given);
  return admission;
}

Acknowledgement::Cover cover_of(const Alarm& alarm) {
  Acknowledgement::Cover cover;
  cover.set_id(alarm.id());
  cover.set_first_snapshot(alarm.first_snapshot());
  cover.set_since_us(alarm.since_us());
  cover.set_raised_snapshot(alarm.raised_snapshot());
  cover.set_raised_study(alarm.raised_study());
  cover.set_is_flow(alarm.is_flow());
  cover.set_element(alarm.element());
  return cover;
}

void set_id(Acknowledgement& acknowledgement) {
  const Digest digest = Digest::of(acknowledgement.SerializeAsString());
  acknowledgement.set_id(std::accumulate(digest.value.begin(), digest.value.end(), std::uint64_t{0},
                                         [](std::uint64_t id, std::uint8_t byte) { return id << 8 | byte; }));
}

bool is_due(const AlarmBook& book, const Acknowledgement& given) {
  return has_taken(book, given.shown()) && has_taken(book, given.last());
}

void acknowledge(AlarmBook& book, const Acknowledgement& given) {
  add_to_book(book, given);
  auto& alarms = *book.mutable_alarms();
  for (const Acknowledgement::Cover& cover : given.covers()) {
    const auto alarm = std::ranges::lower_bound(alarms, cover.id(), {}, &Alarm::id);
    if (cover.has_excess() && alarm != alarms.end() && alarm->id() == cover.id() && covers(given, cover, *alarm) &&
        (!alarm->has_acknowledged() || replaces(given, acknowledgement_of(book, *alarm)))) {
      *alarm->mutable_acknowledged() = cover.excess();
      alarm->set_acknowledgement(given.id());
      alarm->clear_has_been_clear();  // If it still is, it ends. Otherwise the noise that follows has been seen.
    }
  }
  book.set_clock_us(std::max(book.clock_us(), given.place_us()));
}

void forget_acknowledgements(AlarmBook& book) {
  absl::flat_hash_set<std::uint64_t> named;
  for (const auto* alarms : {&book.alarms(), &book.ended()}) {
    for (const Alarm& alarm : *alarms) {
      named.insert(alarm.acknowledgement());
    }
  }
  auto& all = *book.mutable_acknowledgements();
  all.erase(std::remove_if(all.begin(), all.end(), [&](const auto& each) { return !named.contains(each.id()); }),
            all.end());
}

}  // namespace tieline::api
