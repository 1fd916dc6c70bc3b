#include "api/constraints/conversion.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "api/constraints/listing.hpp"

namespace tieline::api {
namespace {

using center::Acknowledgement;
using center::Alarm;

/// The shown source was saved without them.
AlarmSource counts_of(const AlarmSource& source) {
  AlarmSource counts;
  counts.set_raised(source.raised());
  counts.set_violated_now(source.violated_now());
  counts.set_violated_after_outage(source.violated_after_outage());
  return counts;
}

class Conversion {
 public:
  explicit Conversion(AlarmBook& book) : book_(book) {}

  /// A source that came after a newer one had no turn.
  void convert_sources() {
    std::uint64_t turn = 0;
    for (AlarmSource& source : *book_.mutable_recent()) {
      if (source.turn() == book_.shown().turn()) {
        book_.mutable_shown()->MergeFrom(counts_of(source));
      }
      source.set_was_newest(source.turn() > 0);
      turn = std::max(turn, source.turn());
      source.set_turn(turn);
      book_.set_clock_us(std::max(book_.clock_us(), source.measured_at_us()));
    }
    book_.set_turn(book_.shown().turn());
    if (book_.has_shown()) {
      AlarmSource& shown = *book_.mutable_shown();
      shown.set_was_newest(true);
      shown.set_oldest_measured_at_us(shown.measured_at_us());
      set_lack(shown, AlarmSource::UNREADABLE, "the release before did not save its rows");
    }
    book_.mutable_list()->set_warning_percent(Physics().warning_percent);
  }

  void convert(Alarm& alarm) {
    for (const Acknowledgement& given : alarm.acknowledgements()) {
      Acknowledgement::Cover& cover = *find(given).add_covers() = cover_of(alarm);
      // That release could record one without giving it effect.
      if (&given == &*alarm.acknowledgements().rbegin() && (alarm.has_acknowledged() || is_covered(alarm, given))) {
        *cover.mutable_excess() = alarm.has_acknowledged() ? alarm.acknowledged() : alarm.least();
      }
    }
    Alarm converted = alarm;
    converted.clear_acknowledgements();
    converted.DiscardUnknownFields();
    alarm = Alarm(converted);  // A cleared field keeps its memory.
    const auto& recent = book_.recent();
    const auto raiser = std::ranges::find(recent, alarm.raised_snapshot(), &AlarmSource::snapshot);
    alarm.set_raised_at_us(raiser == recent.end() ? alarm.since_us() : raiser->measured_at_us());
    *alarm.mutable_raised_excess() = alarm.least();
    if (alarm.is_estimated()) {
      *alarm.mutable_estimated() = mark_of(book_.shown());
    }
    if (!alarm.outages().empty()) {
      const std::uint32_t worst = half_of(solver::OutageKey{alarm.worst_outage()});
      alarm.set_first_outage(std::ranges::binary_search(alarm.outages(), worst) ? worst : alarm.outages(0));
      alarm.set_lacks_splits(true);
    }
    alarm.clear_is_estimated();
    alarm.clear_worst_outage();
  }

  /// The book lacks it if a rival prevailed, and then it may lack its alarms too.
  void add(const center::AcknowledgementInbox::Entry& entry) {
    Acknowledgement& given = find(entry.acknowledgement());
    absl::flat_hash_set<std::uint64_t> recorded;
    for (const Acknowledgement::Cover& cover : given.covers()) {
      recorded.insert(cover.id());
    }
    for (int place = 0; place < std::min(entry.ids_size(), entry.first_snapshots_size()); ++place) {
      const std::uint64_t first_snapshot = entry.first_snapshots(place);
      const Alarm* alarm = find_alarm(book_, ConstraintId{entry.ids(place)});
      const bool is_standing = alarm != nullptr && alarm->first_snapshot() == first_snapshot;
      if (!recorded.insert(entry.ids(place)).second) {
        continue;
      }
      Acknowledgement::Cover& cover = *given.add_covers();
      if (is_standing) {
        cover = cover_of(*alarm);
      } else {
        cover.set_id(entry.ids(place));
        cover.set_first_snapshot(first_snapshot);
        cover.set_raised_snapshot(first_snapshot);
      }
      if (given.snapshot() > book_.shown().snapshot() || (is_standing && is_covered(*alarm, given))) {
        *cover.mutable_excess() = is_standing ? alarm->least() : center::AlarmExcess();
      }
    }
  }

  center::AcknowledgementNote finish() {
    center::AcknowledgementNote note;
    for (auto& [name, given] : acknowledgements_) {
      // A handover looks for them from the times of their alarms on.
      book_.set_clock_us(std::max(book_.clock_us() + 1, given.at_us()));
      given.set_place_us(book_.clock_us());
      set_id(given);
      *note.add_acknowledgements() = std::move(given);
    }
    return note;
  }

 private:
  [[nodiscard]] const AlarmSource* list_of(const Acknowledgement& given) const {
    const auto found = std::ranges::find_if(book_.recent(), [&](const AlarmSource& source) {
      return source.was_newest() && source.snapshot() == given.snapshot() &&
             (!given.has_study() || given.study() == source.study());
    });
    return found == book_.recent().end() ? nullptr : &*found;
  }

  [[nodiscard]] bool is_covered(const Alarm& alarm, const Acknowledgement& given) const {
    const AlarmSource* list = list_of(given);
    // A late source raised alarms under the turn that was shown.
    const auto& recent = book_.recent();
    const auto newest = std::find_if(recent.rbegin(), recent.rend(), [&](const AlarmSource& source) {
      return &source == list || (source.snapshot() == alarm.raised_snapshot() && source.raised() > 0);
    });
    return list != nullptr && &*newest == list && list->turn() >= alarm.raised_in_turn();
  }

  Acknowledgement& find(const Acknowledgement& given) {
    const auto [found, is_new] =
        acknowledgements_.try_emplace({given.at_us(), given.snapshot(), given.by(), given.note()}, given);
    if (is_new) {
      const AlarmSource* list = list_of(given);
      AlarmSource mark = list != nullptr ? mark_of(*list) : AlarmSource();
      mark.set_snapshot(given.snapshot());
      *found->second.mutable_last() = *found->second.mutable_shown() = mark;
    }
    return found->second;
  }

  AlarmBook& book_;
  std::map<std::tuple<std::int64_t, std::uint64_t, std::string, std::string>, Acknowledgement> acknowledgements_;
};

}  // namespace

center::AcknowledgementNote convert(AlarmBook& book, std::span<const store::KeyedNote> inboxes) {
  Conversion conversion(book);
  conversion.convert_sources();
  for (auto* alarms : {book.mutable_alarms(), book.mutable_ended()}) {
    for (Alarm& alarm : *alarms) {
      conversion.convert(alarm);
    }
  }
  for (const auto& [key, note] : inboxes) {
    const auto inbox = parsed<center::AcknowledgementInbox>(note);
    for (const center::AcknowledgementInbox::Entry& entry : inbox.entries()) {
      conversion.add(entry);
    }
  }
  center::AcknowledgementNote note = conversion.finish();
  for (Alarm& alarm : *book.mutable_alarms()) {
    alarm.clear_acknowledged();
  }
  for (const Acknowledgement& given : note.acknowledgements()) {
    acknowledge(book, given);
  }
  book.set_form(book_form);
  return note;
}

}  // namespace tieline::api
