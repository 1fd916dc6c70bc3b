#include "api/constraints/notes.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <iterator>
#include <limits>

#include "base/microseconds.hpp"

namespace tieline::api {
namespace {

constexpr std::string_view acknowledgement_prefix = "constraints/acknowledged/";
constexpr std::string_view ended_prefix = "constraints/ended/";
constexpr std::string_view inbox_prefix = "constraints/inbox/";

/// A book looks for the notes that were made within so many turns, or so many notes.
constexpr int turns_looked_back = 32;
constexpr int notes_looked_back = 128;

/// Keys sort as their times do.
std::string timed_key(std::string_view prefix, std::int64_t time_us) {
  return fmt::format("{}{:020}", prefix, std::max<std::int64_t>(time_us, 0));
}

std::string end_of(std::string_view prefix) {
  return fmt::format("{}\xff", prefix);
}

store::KeyedNote unchanging_note(std::string_view prefix, std::int64_t time_us, std::string value) {
  std::string key = fmt::format("{}/{}", timed_key(prefix, time_us), Digest::of(value).hex());
  center::Note note;
  note.set_version(1);
  note.set_value(std::move(value));
  return {std::move(key), std::move(note)};
}

// A note's place is after the time of every source that its replica's book had.
std::string key_passed(const AlarmBook& book, int turns, int notes) {
  std::string key = std::max(book.notes_after(), std::string(acknowledgement_prefix));
  if (book.recent_size() > turns) {
    key = std::max(key, acknowledgements_from(book.recent(book.recent_size() - turns - 1).measured_at_us()));
  }
  return book.notes_taken_size() > notes ? std::max(key, book.notes_taken(book.notes_taken_size() - notes - 1)) : key;
}

}  // namespace

std::uint64_t next_version(std::uint64_t version, const AlarmBook& book, std::uint64_t steps) {
  constexpr int step_bits = 24;
  return std::max(version, book.solution().slot() << step_bits) + std::max<std::uint64_t>(steps, 1);
}

store::KeyedNote keyed(const center::AcknowledgementNote& note) {
  const auto last = std::ranges::max_element(note.acknowledgements(), {}, &center::Acknowledgement::place_us);
  return unchanging_note(acknowledgement_prefix, last->place_us(), note.SerializeAsString());
}

std::string acknowledgements_from(std::int64_t place_us) {
  return timed_key(acknowledgement_prefix, place_us);
}

std::vector<store::KeyedNote> acknowledgements_after(const store::ReplicatedStore& store, const std::string& key,
                                                     std::size_t limit) {
  return store.notes(key, end_of(acknowledgement_prefix), limit);
}

std::vector<store::KeyedNote> awaited_acknowledgements(const store::ReplicatedStore& store, const AlarmBook& book) {
  constexpr std::size_t all = std::numeric_limits<std::int32_t>::max();
  std::vector<store::KeyedNote> found;
  std::string after = std::max(book.notes_after(), std::string(acknowledgement_prefix));
  for (const std::string& taken : book.notes_taken()) {
    std::ranges::move(store.notes(std::exchange(after, taken), taken, all), std::back_inserter(found));
  }
  std::ranges::move(acknowledgements_after(store, after, all), std::back_inserter(found));
  return found;
}

void set_taken(AlarmBook& book, const std::string& key) {
  if (key > book.notes_after()) {
    book.add_notes_taken(key);
    std::ranges::sort(*book.mutable_notes_taken());
  }
}

void pass_old_notes(AlarmBook& book) {
  book.set_notes_after(key_passed(book, turns_looked_back, notes_looked_back));
  auto& taken = *book.mutable_notes_taken();
  taken.erase(taken.begin(), std::ranges::upper_bound(taken, book.notes_after()));
}

// Only a pass that began before the note was saved can miss it, and that builds on this book or one just after it.
bool will_find(const AlarmBook& book, const std::string& key) {
  return std::ranges::binary_search(book.notes_taken(), key) ||
         key > key_passed(book, turns_looked_back / 2, notes_looked_back / 2);
}

store::KeyedNote ended_note(const AlarmBook& book, int count) {
  AlarmBook archive;
  archive.mutable_ended()->Add(book.ended().begin(), book.ended().begin() + count);
  const std::int64_t last_us =
      std::ranges::max_element(archive.ended(), {}, &center::Alarm::ended_at_us)->ended_at_us();
  return unchanging_note(ended_prefix, last_us, archive.SerializeAsString());
}

std::vector<store::KeyedNote> ended_notes(const store::ReplicatedStore& store, WallTime since, std::size_t limit) {
  return store.notes(timed_key(ended_prefix, microseconds_of(since)), end_of(ended_prefix), limit);
}

std::string ids_key(const std::string& model) {
  return "constraints/ids/" + absl::BytesToHexString(model);
}

store::KeyedNote ids_note(const std::string& model, const center::InheritedIds& ids, WallTime now) {
  center::Note note;
  note.set_version(std::numeric_limits<std::int64_t>::max() - std::max<std::int64_t>(microseconds_of(now), 0));
  note.set_value(ids.SerializeAsString());
  return {ids_key(model), std::move(note)};
}

std::vector<store::KeyedNote> inboxes_in(const store::ReplicatedStore& store) {
  constexpr std::size_t more_than_replicas = 1000;
  return store.notes(inbox_prefix, end_of(inbox_prefix), more_than_replicas);
}

}  // namespace tieline::api
