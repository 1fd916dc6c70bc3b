#pragma once

// The notes in which a center keeps its alarms: the book, each replica's inbox of acknowledgements, and the alarms that
// have ended. Whatever reads one throws std::runtime_error if it is malformed.

#include <functional>
#include <string>
#include <vector>

#include "api/constraints/book.hpp"

namespace tieline::api {

struct AcknowledgementRequest {
  std::vector<ConstraintId> ids;
  SnapshotId snapshot{};
  std::string by;
  std::string note;
  std::function<bool()> may_act = [] { return true; };
  std::optional<std::uint64_t> study;  ///< As in Seen.

  [[nodiscard]] Seen seen() const { return {snapshot, study}; }
};

enum class AcknowledgementResult : std::uint8_t { saved, no_alarm, raised_since };

inline constexpr std::string_view book_key = "constraints/book";
AlarmBook book_in(const center::Note& note);

std::string inbox_key(ReplicaId replica);
std::vector<store::KeyedNote> inboxes_in(const store::ReplicatedStore& store);
/// False if the book had all that they hold.
bool take_inboxes(AlarmBook& book, std::span<const store::KeyedNote> inboxes);
/// The entries of `inbox` that a book of that version, or a rival of it, may still lack.
center::AcknowledgementInbox still_in_doubt(const center::Note& inbox, std::uint64_t book_version);
/// Gives a result for each ID.
std::vector<AcknowledgementResult> add_entries(const AlarmBook& book, const AcknowledgementRequest& request,
                                               WallTime now, center::AcknowledgementInbox& inbox);

/// Of the book's first `count` ended alarms.
store::KeyedNote ended_note(const AlarmBook& book, int count);
/// Up to `limit` of those that have an alarm which ended since then.
std::vector<store::KeyedNote> ended_notes(const store::ReplicatedStore& store, WallTime since, std::size_t limit);
/// Those that stand or have ended since then, the oldest first.
std::vector<center::Alarm> alarms_since(WallTime since, const AlarmBook& book, std::span<const store::KeyedNote> ended);

}  // namespace tieline::api
