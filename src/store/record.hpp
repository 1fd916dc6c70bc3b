#pragma once

// The rules for one record, free of storage and messages.

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/digest.hpp"
#include "base/ids.hpp"
#include "proto/replication.pb.h"

namespace tieline::store {

using Record = center::StoreRecord;
using Request = center::StoreRequest;
using Reply = center::StoreReply;

/// Names sort with the models first, and then the snapshots from the highest ID down: the order of repair.
constexpr char model_letter = 'm';
constexpr char snapshot_letter = 's';
constexpr char note_letter = 'n';
std::string name_of(SnapshotId snapshot);
std::string name_of(const Digest& model);
std::string name_of_note(std::string_view key);
bool is_note(const Record& record);
/// Notes come from clients without end, so they get none of the room that a full disk keeps for reading and erasing.
/// Those that are urgent do.
bool needs_free_room(const Record& record);
/// Nothing for a model or a note.
std::optional<SnapshotId> snapshot_of(const Record& record);

/// The ledger has decided its snapshot, and has published nothing.
bool is_refused(const Record& record);

/// For a digest that a store has written.
Digest to_digest(std::string_view bytes);

/// Adds `facts` to what this replica knows. `voting_boot` is 0 until it has caught up.
void merge(Record& record, const Record& facts, std::uint64_t voting_boot);

/// The value that a replica which has caught up stands for. It has none if it found several values at its start,
/// since it may have accepted any of them on a disk that is now gone.
std::optional<std::string> vote_of(const center::WriteOnce& value, std::uint64_t boot);
/// How a replica that has caught up answers `proposed`, before it has merged it.
Reply::Verdict judge(const center::WriteOnce& value, const center::WriteOnce& proposed, std::uint64_t boot);

/// Its snapshot is decided, and none of its rival submissions is known to be confirmed.
bool is_tied(const Record& record);

/// Whether the record should have an attempt with this seal, which the ledger names, and has none.
bool lacks_seal(const Record& record, const Digest& seal);
/// The blob is its confirmed content or may be part of its solution, and has not been given up for lost.
bool is_saved(const Record& record, const Digest& blob);
/// Null if the record has no attempt with this seal.
const center::StoredAttempt* find_attempt(const Record& record, std::string_view seal);

struct References {
  std::set<Digest> live;
  std::set<Digest> expired;
};
References references_of(const Record& record);

/// What a decided record counts toward each limit of retention. Nothing once that part is gone.
std::optional<std::uint64_t> detail_bytes(const Record& record);
std::optional<std::uint64_t> solution_bytes(const Record& record);

}  // namespace tieline::store
