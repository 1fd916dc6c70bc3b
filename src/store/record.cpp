#include "store/record.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/check.hpp"
#include "store/replicated_store.hpp"
#include "store/rows.hpp"

namespace tieline::store {
namespace {

void merge_value(center::WriteOnce& value, const center::WriteOnce& facts, std::uint64_t voting_boot) {
  if (!value.confirmed().empty()) {
    if (!facts.confirmed().empty() && facts.confirmed() != value.confirmed()) {
      spdlog::error("two values of one snapshot ID are confirmed: a majority of this center must have lost its disks");
    }
    return;
  }
  if (!facts.confirmed().empty()) {
    value.Clear();
    value.set_confirmed(facts.confirmed());
    return;
  }
  for (const std::string& seen : facts.seen()) {
    if (std::ranges::count(value.seen(), seen) == 0) {
      if (value.seen_size() == 1) {
        value.set_voted_in_boot(voting_boot);
      }
      value.add_seen(seen);
    }
  }
}

/// The other attempts stay until the named one is known, since they may share blobs with it.
void drop_unused_attempts(Record& record) {
  if (record.named_seal().empty()) {
    record.clear_attempts();
  } else if (const auto* found = find_attempt(record, record.named_seal())) {
    center::StoredAttempt named = *found;
    record.clear_attempts();
    *record.add_attempts() = std::move(named);
  }
}

}  // namespace

std::string name_of(SnapshotId snapshot) {
  return snapshot_letter + sortable(~raw(snapshot));
}

std::string name_of(const Digest& model) {
  return model_letter + model.bytes();
}

std::string name_of_note(std::string_view key) {
  return note_letter + std::string(key);
}

bool is_note(const Record& record) {
  return record.name().starts_with(note_letter);
}

bool needs_free_room(const Record& record) {
  return is_note(record) && !record.name().starts_with(name_of_note(urgent_notes));
}

std::optional<SnapshotId> snapshot_of(const Record& record) {
  if (!record.name().starts_with(snapshot_letter)) {
    return std::nullopt;
  }
  return SnapshotId{~from_sortable(std::string_view(record.name()).substr(1))};
}

Digest to_digest(std::string_view bytes) {
  const auto digest = Digest::from_bytes(bytes);
  check(digest.has_value(), "a digest in the store has 32 bytes");
  return *digest;
}

void merge(Record& record, const Record& facts, std::uint64_t voting_boot) {
  if (record.content().confirmed().empty()) {
    record.set_confirmed_after_slot(facts.confirmed_after_slot());
  }
  if (facts.has_content()) {
    merge_value(*record.mutable_content(), facts.content(), voting_boot);
  }
  if (facts.has_mark()) {
    merge_value(*record.mutable_mark(), facts.mark(), voting_boot);
  }
  if (std::forward_as_tuple(facts.note().version(), facts.note().value()) >
      std::forward_as_tuple(record.note().version(), record.note().value())) {
    *record.mutable_note() = facts.note();
  }
  record.set_content_bytes(std::max(record.content_bytes(), facts.content_bytes()));
  record.set_rank(std::max(record.rank(), facts.rank()));
  record.set_last_offered_at(std::max(record.last_offered_at(), facts.last_offered_at()));
  if (facts.first_offered_at() != 0 &&
      (record.first_offered_at() == 0 || facts.first_offered_at() < record.first_offered_at())) {
    record.set_first_offered_at(facts.first_offered_at());
  }
  for (const auto& attempt : facts.attempts()) {
    if (find_attempt(record, attempt.seal()) == nullptr) {
      *record.add_attempts() = attempt;
    }
  }
  if (facts.decided() && !record.decided()) {
    record.set_decided(true);
    record.set_named_seal(facts.named_seal());
  }
  if (record.decided()) {
    drop_unused_attempts(record);
  }
  record.set_expired(std::max(record.expired(), facts.expired()));
  record.set_lost(record.lost() || facts.lost());
  if (facts.lost_at_rank() != 0 && (record.lost_at_rank() == 0 || facts.lost_at_rank() < record.lost_at_rank())) {
    record.set_lost_at_rank(facts.lost_at_rank());
  }
  for (const std::string& blob : facts.lost_blobs()) {
    if (std::ranges::count(record.lost_blobs(), blob) == 0) {
      record.add_lost_blobs(blob);
    }
  }
}

std::optional<std::string> vote_of(const center::WriteOnce& value, std::uint64_t boot) {
  if (value.seen_size() == 1 || (value.seen_size() > 1 && value.voted_in_boot() == boot)) {
    return value.seen(0);
  }
  return std::nullopt;
}

Reply::Verdict judge(const center::WriteOnce& value, const center::WriteOnce& proposed, std::uint64_t boot) {
  if (proposed.seen().empty()) {
    return Reply::YES;
  }
  if (!value.confirmed().empty()) {
    return value.confirmed() == proposed.seen(0) ? Reply::YES : Reply::OVERRULED;
  }
  if (const auto vote = vote_of(value, boot)) {
    return *vote == proposed.seen(0) ? Reply::YES : Reply::NO;
  }
  return value.seen().empty() ? Reply::YES : Reply::ABSTAINED;
}

bool is_refused(const Record& record) {
  return record.decided() && record.named_seal().empty();
}

bool is_tied(const Record& record) {
  return record.decided() && record.content().seen_size() > 1;
}

const center::StoredAttempt* find_attempt(const Record& record, std::string_view seal) {
  const auto found = std::ranges::find(record.attempts(), seal, &center::StoredAttempt::seal);
  return found == record.attempts().end() ? nullptr : &*found;
}

bool lacks_seal(const Record& record, const Digest& seal) {
  return find_attempt(record, seal.bytes()) == nullptr && record.expired() != Record::EVERYTHING;
}

bool is_saved(const Record& record, const Digest& blob) {
  const bool published = !record.named_seal().empty() && find_attempt(record, record.named_seal()) != nullptr;
  return (published || record.content().confirmed() == blob.bytes()) &&
         std::ranges::count(record.lost_blobs(), blob.bytes()) == 0;
}

References references_of(const Record& record) {
  References references;
  auto& kept = record.expired() == Record::EVERYTHING ? references.expired : references.live;
  auto& expiring = record.expired() == Record::NOTHING ? references.live : references.expired;
  if (!record.content().confirmed().empty()) {
    kept.insert(to_digest(record.content().confirmed()));
  }
  std::ranges::transform(record.content().seen(), std::inserter(kept, kept.end()), to_digest);
  for (const auto& attempt : record.attempts()) {
    kept.insert(to_digest(attempt.seal()));
    std::ranges::transform(attempt.kept(), std::inserter(kept, kept.end()), to_digest);
    std::ranges::transform(attempt.expiring(), std::inserter(expiring, expiring.end()), to_digest);
  }
  return references;
}

std::optional<std::uint64_t> detail_bytes(const Record& record) {
  const auto* named = find_attempt(record, record.named_seal());
  if (named == nullptr || record.expired() != Record::NOTHING) {
    return std::nullopt;
  }
  return named->expiring_bytes();
}

std::optional<std::uint64_t> solution_bytes(const Record& record) {
  if (!record.decided() || record.expired() == Record::EVERYTHING) {
    return std::nullopt;
  }
  const auto* named = find_attempt(record, record.named_seal());
  return record.content_bytes() + (named == nullptr ? 0 : named->kept_bytes()) + detail_bytes(record).value_or(0);
}

}  // namespace tieline::store
