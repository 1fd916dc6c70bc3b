#include "api/constraints/notes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/microseconds.hpp"

namespace tieline::api {
namespace {

using center::AcknowledgementInbox;
using center::Alarm;
using Result = AcknowledgementResult;

constexpr std::string_view inbox_prefix = "constraints/inbox/";
constexpr std::string_view ended_prefix = "constraints/ended/";
/// A book is made from one of the version before, so from the second after an inbox was saved, all have seen that. The
/// rest is slack.
constexpr std::uint64_t versions_in_doubt = 4;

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

}  // namespace

AlarmBook book_in(const center::Note& note) {
  return parsed<AlarmBook>(note.value());
}

std::string inbox_key(ReplicaId replica) {
  return fmt::format("{}{}", inbox_prefix, replica.index);
}

std::vector<store::KeyedNote> inboxes_in(const store::ReplicatedStore& store) {
  constexpr std::size_t more_than_replicas = 1000;
  return store.notes(inbox_prefix, end_of(inbox_prefix), more_than_replicas);
}

bool take_inboxes(AlarmBook& book, std::span<const store::KeyedNote> inboxes) {
  bool is_new = false;
  for (const auto& [key, note] : inboxes) {
    const auto inbox = parsed<AcknowledgementInbox>(note.value());
    for (const AcknowledgementInbox::Entry& entry : inbox.entries()) {
      is_new = acknowledge(book, entry) || is_new;
    }
  }
  return is_new;
}

AcknowledgementInbox still_in_doubt(const center::Note& inbox, std::uint64_t book_version) {
  AcknowledgementInbox kept;
  const auto earlier = parsed<AcknowledgementInbox>(inbox.value());
  for (const AcknowledgementInbox::Entry& entry : earlier.entries()) {
    const std::uint64_t saved_by = entry.saved_by_version() > 0 ? entry.saved_by_version() : book_version;
    if (book_version <= saved_by + versions_in_doubt) {
      (*kept.add_entries() = entry).set_saved_by_version(saved_by);
    }
  }
  return kept;
}

// A repeat is saved under the time of its first try, which may have reached only a minority of the disks.
std::vector<Result> add_entries(const AlarmBook& book, const AcknowledgementRequest& request, WallTime now,
                                AcknowledgementInbox& inbox) {
  std::vector<Result> results;
  std::map<std::int64_t, AcknowledgementInbox::Entry> by_time;
  for (const ConstraintId id : request.ids) {
    const Alarm* alarm = alarm_meant(book, id, request);
    if (alarm == nullptr || !is_covered(book, *alarm, request.seen())) {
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
    if (request.study) {
      given.set_study(*request.study);
    }
    given.set_note(request.note);
    *inbox.add_entries() = std::move(entry);
  }
  return results;
}

store::KeyedNote ended_note(const AlarmBook& book, int count) {
  AlarmBook archive;
  archive.mutable_ended()->Add(book.ended().begin(), book.ended().begin() + count);
  center::Note note;
  note.set_version(1);
  note.set_value(archive.SerializeAsString());
  const std::int64_t last_us = std::ranges::max_element(archive.ended(), {}, &Alarm::ended_at_us)->ended_at_us();
  return {fmt::format("{}/{}", ended_key(last_us), Digest::of(note.value()).hex()), note};
}

std::vector<store::KeyedNote> ended_notes(const store::ReplicatedStore& store, WallTime since, std::size_t limit) {
  return store.notes(ended_key(microseconds_of(since)), end_of(ended_prefix), limit);
}

std::vector<Alarm> alarms_since(WallTime since, const AlarmBook& book, std::span<const store::KeyedNote> ended) {
  // A book that did not prevail may have left a note too. So the later word on an alarm counts.
  std::map<std::tuple<std::int64_t, std::uint64_t, std::uint64_t>, Alarm> found;
  const auto add = [&](const auto& alarms) {
    for (const Alarm& alarm : alarms) {
      if (alarm.ended_at_us() == 0 || alarm.ended_at_us() >= microseconds_of(since)) {
        found[{alarm.since_us(), alarm.first_snapshot(), alarm.id()}] = alarm;
      }
    }
  };
  for (const auto& [key, note] : ended) {
    add(book_in(note).ended());
  }
  add(book.ended());
  add(book.alarms());
  std::vector<Alarm> alarms;
  alarms.reserve(found.size());
  for (auto& [place, alarm] : found) {
    alarms.push_back(std::move(alarm));
  }
  return alarms;
}

}  // namespace tieline::api
