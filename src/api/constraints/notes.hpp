#pragma once

// The notes in which a center keeps its alarms: the book, the acknowledgements, the alarms that have ended, and the IDs
// of each model's elements. Only the book ever changes. Whatever reads one throws std::runtime_error if it is
// malformed.

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <vector>

#include "api/constraints/acknowledgements.hpp"

namespace tieline::api {

template <typename Message>
Message parsed(const center::Note& note) {
  Message message;
  if (!message.ParseFromString(note.value())) {
    throw std::runtime_error(fmt::format("a stored {} is malformed", message.GetTypeName()));
  }
  return message;
}

inline constexpr std::string_view book_key = "constraints/book";
inline constexpr std::uint32_t book_form = 1;
/// Of two books, the one with the later solution prevails, and then the one that has taken more since.
std::uint64_t next_version(std::uint64_t version, const AlarmBook& book, std::uint64_t steps);

/// Keys sort as the places of the notes' last acknowledgements do.
store::KeyedNote keyed(const center::AcknowledgementNote& note);
/// No note with that place or a later one has a key before this.
std::string acknowledgements_from(std::int64_t place_us);
std::vector<store::KeyedNote> acknowledgements_after(const store::ReplicatedStore& store, const std::string& key,
                                                     std::size_t limit);
/// Those that the book is not done with. It reads none of the others.
std::vector<store::KeyedNote> awaited_acknowledgements(const store::ReplicatedStore& store, const AlarmBook& book);
void set_taken(AlarmBook& book, const std::string& key);
/// So that no book looks through all notes for ever.
void pass_old_notes(AlarmBook& book);
/// Whether the book has that note, or every book that follows it soon will still look for it.
bool will_find(const AlarmBook& book, const std::string& key);

/// Of the book's first `count` ended alarms.
store::KeyedNote ended_note(const AlarmBook& book, int count);
/// Up to `limit` of those that have an alarm which ended since then.
std::vector<store::KeyedNote> ended_notes(const store::ReplicatedStore& store, WallTime since, std::size_t limit);

std::string ids_key(const std::string& model);
/// The first that is made prevails.
store::KeyedNote ids_note(const std::string& model, const center::InheritedIds& ids, WallTime now);

/// Those of 0.9.0.
std::vector<store::KeyedNote> inboxes_in(const store::ReplicatedStore& store);

}  // namespace tieline::api
