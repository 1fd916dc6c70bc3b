#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/context.hpp"
#include "store/record.hpp"
#include "store/rows.hpp"

namespace tieline::store {

/// What a copy of old files leaves free at most, beside the room for detail.
constexpr std::uint64_t most_room_for_new_solutions = std::uint64_t{1} << 30;

/// A blob that this replica should hold, and may lack.
struct Want {
  std::string record;  ///< Empty for a blob that was found damaged.
  Digest digest;

  [[nodiscard]] std::string key() const { return record + digest.bytes(); }
};

/// Whether new snapshots may need the blob, which must then be in the data folder even if the archive has it: a model,
/// or one that solutions share, as they do a roster.
inline bool outlasts_its_snapshot(const center::BlobState& blob, bool is_model) {
  return is_model || blob.references() > 1;
}

/// Nothing is erased from an archive, so a blob that expires there is still served. From then on it is looked after
/// like one that a record names. False if this one has not expired.
bool spare(center::BlobState& blob);

inline bool is_only_spared(const center::BlobState& blob) {
  return blob.spared() && blob.references() == 1;
}

/// The blobs of this replica: which it needs, which it holds, and which may go. Records may share a blob, so
/// references are counted.
class BlobIndex {
 public:
  struct Events {
    Task wanted;
    Task damaged;
    std::function<void(const std::string& digests)> spared;  ///< Their bytes, one after the other.
  };

  struct Questions {
    std::function<std::uint64_t()> detail_to_come;  ///< The bytes by which detail may yet grow.
    std::function<std::optional<std::uint64_t>(const std::string& record)> room_to_leave;  ///< See Inheritance.
  };

  BlobIndex(const Context& context, Rows& rows, Disk& disk, Questions questions, Events events)
      : context_(context), rows_(rows), disk_(disk), ask_(std::move(questions)), events_(std::move(events)) {}

  /// Follows a change in what a record refers to.
  void relink(const std::string& record, const References& before, const References& after);
  [[nodiscard]] center::BlobState state(const Digest& digest) const;
  /// Gone by retention, and needed by no other record.
  [[nodiscard]] bool expired(const Digest& digest) const;
  /// Held, or being written.
  [[nodiscard]] bool at_hand(const Digest& digest) const;

  void store(const Blob& blob, Disk::Synced done);
  /// Waits for a blob that is at hand to be synced.
  void await(const Digest& digest, Disk::Synced done);
  /// Looks at the disk whatever the rows say. A held blob that fails to read is wanted again, and one
  /// that the archive has is held.
  void read(const Digest& digest, std::function<void(Disk::Read)> done);
  /// Looks for the files of these held blobs. One that has none is wanted again.
  void confirm(const std::vector<Digest>& digests, Task done);
  [[nodiscard]] bool hangs() const;
  /// It still lacks a blob that the disk refused, though that was not full.
  [[nodiscard]] bool fails_despite_room() const;
  /// Writes the last of those again. If the disk takes it and others are still lacking, `on_lack` is called.
  void try_refused_again(Task on_lack);
  [[nodiscard]] std::uint64_t outside_changes() const { return disk_.outside_changes(); }
  [[nodiscard]] std::uint64_t archives_given_up() const { return disk_.archives_given_up(); }
  [[nodiscard]] bool has_archive() const { return disk_.has_archive(); }
  /// Spares those that the archive has.
  void spare_if_archived(std::vector<Digest> digests, const Task& done = [] {});
  /// For what an earlier disk of this replica had spared, or a sibling for all. True if this lacks any of them.
  bool want_spared(const std::vector<Digest>& digests);
  /// A blob that was only spared has expired after all. False for any other.
  bool let_expire(const Want& want);
  /// A copy of inherited history must not take the room that new solutions need. That of a blob which is only spared
  /// must also leave room for the older solutions and for detail, since no limit reaches it.
  [[nodiscard]] bool must_wait_for_room(const Want& want) const;

  /// Up to `limit` wants with keys above `after`.
  [[nodiscard]] std::vector<Want> wants(std::string_view after, std::size_t limit) const;
  /// Forgets the want if its blob is held or no longer needed, and says so.
  bool close(const Want& want);
  /// Has the blob erased soon, unless a record refers to it by then.
  void discard_if_unused(const Digest& digest);
  /// Erases some of the blobs that no synced record refers to.
  void empty_trash();

 private:
  struct Storing {
    Blob blob;
    Instant began_at;
    std::vector<Disk::Synced> waiting;
  };

  void refer(const Want& want);
  void release(const Want& want);
  void stored(const Digest& digest, bool synced);
  void note_held(const Digest& digest);
  /// False if it was not held.
  bool want_again(const Digest& digest);
  void lose(const Digest& digest);
  void save(const Digest& digest, const center::BlobState& state);

  const Context& context_;
  Rows& rows_;
  Disk& disk_;
  Questions ask_;
  Events events_;
  std::map<Digest, Storing> storing_;
  std::set<Digest> unwritable_;
  std::optional<Blob> last_refused_;
};

}  // namespace tieline::store
