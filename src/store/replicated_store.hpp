#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "proto/replication.pb.h"
#include "store/model_order.hpp"
#include "store/witness.hpp"

namespace tieline::store {

enum class Saved {
  yes,          ///< Synced on a majority of the center's replicas.
  conflict,     ///< The write-once value can never be this one: it is another, or rivals have tied it for good.
  unavailable,  ///< No majority answered in time. The write may still take effect.
  unwitnessed,  ///< A majority has it, but the ledger has not excused the others. It may still take effect.
  disk_full,
};

/// How many, of a majority that has answered.
enum class Share : std::uint8_t { none, some, all };

/// The blobs of one attempt at a snapshot.
struct Bundle {
  Blob seal;  ///< Its digest is the one that the ledger may name.
  std::vector<Blob> kept;
  std::vector<Blob> expiring;
  /// Siblings can make the same blobs, so only one that fails to is sent them. See ReplicatedStore::Events::rebuild.
  bool rebuilt = false;
  /// What was solved. The seal counts only once that is confirmed.
  std::optional<Digest> submission;
};

/// Is given null if the bundle cannot be made.
using Rebuilt = std::function<void(const std::shared_ptr<const Bundle>&)>;

/// A key, and what the center keeps under it.
using KeyedNote = std::pair<std::string, center::Note>;

/// The keys of the notes that even a full disk takes begin with this. They end tokens.
inline constexpr std::string_view urgent_notes = "withdrawn/";

/// Why a replica has not caught up.
struct Wait {
  Indices absent;           ///< The siblings that do not answer.
  std::string obstacle;     ///< Why it cannot do without them, if it has found that.
  bool needs_room = false;  ///< Its disk has refused what it must store first.
};

/// The published solutions of which a center has lost its part at every replica.
struct Loss {
  std::uint64_t solutions = 0;
  SnapshotId first{};
  SnapshotId last{};
  std::uint64_t files = 0;  ///< Blobs that this replica held, and now finds at none. They may be of other solutions.
  /// The last model that the ledger names, if that is lost. It was the newest, unless another has reached this rank.
  std::optional<RankedModel> model;
  std::vector<Digest> model_files;  ///< The models that are still listed, and whose files are lost.
};

/// What a replica cannot show that it holds, of all that it knows its center to have saved and not lost.
struct Lack {
  std::set<Digest> models;
  bool files = false;    ///< Of any kind.
  bool archive = false;  ///< It has just failed to answer.
};

struct Retention {
  Duration detail_age = std::chrono::hours(24);
  std::uint64_t detail_bytes = std::uint64_t{8} << 30;
  std::optional<Duration> solution_age;
  std::optional<std::uint64_t> solution_bytes;
  bool is_a_standbys = false;  ///< So they may be out of date.
};

/// One center's replicated storage, at one replica. It needs no consensus: blobs never change, and the two values of
/// a snapshot ID, its submission and its mark, are written once at each replica and count at a majority.
///
/// Every `done` is called exactly once, within a bounded time.
class ReplicatedStore {
 public:
  using Done = std::function<void(Saved)>;

  struct Events {
    /// See `ready`. Called once.
    Task ready;
    /// A majority has voted for a submission, so that solving may begin. Short of a lost disk, it is the one that will
    /// be confirmed. May be left empty.
    std::function<void(SnapshotId, const Digest& submission)> accepted;
    /// A submission is saved. Called at every replica that learns of it, and again after a
    /// restart for each one that is undecided.
    std::function<void(SnapshotId, const Digest& submission)> confirmed;
    /// A submission has waited here unconfirmed, and may do so for ever. Called again after a restart.
    std::function<void(SnapshotId)> unconfirmed;
    /// A model is known here, whether new, copied from a sibling, or found on the disk at the start.
    std::function<void(const Digest& model)> model;
    /// Something happened that operators count, such as a damaged blob. May be left empty.
    std::function<void(std::string_view what)> counted;
    /// A sibling seals without sending the blobs. It asks again if it gets no answer. May be left empty.
    std::function<void(SnapshotId, Rebuilt)> rebuild;
    /// A hint that a write should not wait for this sibling, but have it excused. May be left empty.
    std::function<bool(std::uint32_t sibling)> seems_silent;
    /// Whether an undecided snapshot's deadline has passed here, so that no seal gets this vote. May be left empty.
    std::function<bool(SnapshotId)> overdue;
    /// The further blob that a seal's assessment needs, if any. If it is left empty, no lost record is made anew.
    std::function<std::optional<Digest>(const Blob& assessment)> roster_of;
  };

  struct Fetched {
    std::optional<Blob> blob;
    bool expired = false;  ///< With no blob: gone for good, not merely out of reach.
    bool lost = false;     ///< It has not expired, yet every replica says that it has none.
  };

  /// Starts at once, and calls no event before it returns. No two processes of a replica that run at the same time may
  /// have the same `host`. Siblings may still know that by its `former_host`, of which the same must be true.
  static std::unique_ptr<ReplicatedStore> create(ReplicaId self, Center center, Retention retention, Witness& witness,
                                                 Runtime& runtime, Disk& disk, Link<center::StoreMessage>& link,
                                                 Events events, std::uint64_t host,
                                                 std::optional<std::uint64_t> former_host = {});

  virtual ~ReplicatedStore() = default;

  virtual void receive(ReplicaId from, const center::StoreMessage& message) = 0;
  /// The witness has news.
  virtual void witnessed() = 0;
  /// This replica knows all that its center has confirmed, so it votes and answers.
  [[nodiscard]] virtual bool serves() const = 0;
  /// It also holds every blob that too few siblings do. Only a replica that is new to its center serves before that.
  [[nodiscard]] virtual bool healthy() const = 0;
  /// It serves, the ledger has enrolled, and whatever it names that no replica holds is synced as lost.
  [[nodiscard]] virtual bool ready() const = 0;
  /// While it does not serve.
  [[nodiscard]] virtual Wait wait() const = 0;
  /// Why a replica that has caught up, and serves, must not be counted on as one of the center's copies now.
  [[nodiscard]] virtual std::optional<std::string> ailment() const = 0;
  /// False while its disk hangs, or has been full for so long that it hears no more of what its siblings save.
  [[nodiscard]] virtual bool keeps_up() const = 0;
  /// These two are known soon after it has caught up.
  [[nodiscard]] virtual Loss loss() const = 0;
  [[nodiscard]] virtual bool has_lost(SnapshotId snapshot) const = 0;
  [[nodiscard]] virtual bool has_expired(SnapshotId snapshot) const = 0;
  /// This disk has all of that solution that has not expired, and that is not nothing.
  [[nodiscard]] virtual bool holds(SnapshotId snapshot, const Digest& seal) const = 0;
  virtual void find_lack(std::function<void(const Lack&)> done) = 0;
  /// The siblings that have yet to copy the center's history, if that leaves it on fewer than a majority.
  [[nodiscard]] virtual Indices awaited_copiers() const = 0;
  /// An operator accepts the loss of what only the absent siblings hold. Any majority is then enough for this start.
  virtual void override_wait() = 0;
  /// For a run that another follows in the same process. Gives the end of its log of changes once that is synced, or
  /// nothing if it may have forgotten something.
  virtual void hand_over(std::function<void(std::optional<center::LogCursor>)> done) = 0;
  /// Before the first task of that next run. If the disk still reaches that end, this replica has forgotten nothing.
  virtual void carry_on_from(const center::LogCursor& end) = 0;

  virtual void add_model(Blob model, Placing placing, Done done) = 0;
  void add_model(Blob model, Done done) { add_model(std::move(model), {}, std::move(done)); }
  /// Moves a model that the center has up to `rank`, unless it is there already.
  virtual void raise_rank(const Digest& model, std::uint64_t rank, Done done) = 0;
  /// Every model that a majority has confirmed. Nothing without a majority.
  virtual void rank_models(std::function<void(std::optional<RankedModels>)> done) = 0;
  void list_models(std::function<void(std::optional<std::vector<Digest>>)> done) {
    rank_models([done = std::move(done)](const std::optional<RankedModels>& models) {
      done(models ? std::optional(models->digests()) : std::nullopt);
    });
  }

  virtual void submit(SnapshotId snapshot, Blob submission, Done done) = 0;
  /// The one that this replica knows to be confirmed.
  [[nodiscard]] virtual std::optional<Digest> submission_of(SnapshotId snapshot) const = 0;
  /// How long this center has had a submission of an undecided snapshot, by the wall clock.
  [[nodiscard]] virtual Duration age_of(SnapshotId snapshot) const = 0;
  /// The same if no wall clock had a part in it, and otherwise zero.
  [[nodiscard]] virtual Duration counted_age_of(SnapshotId snapshot) const = 0;
  /// Syncs the bundle and the mark `sealed`. A conflict means that the ID is marked `refused`. An attempt that the
  /// ledger has already passed over is `unavailable`.
  virtual void seal(SnapshotId snapshot, Bundle bundle, Done done) = 0;
  /// Writes the mark `refused`. After a yes, no attempt at this ID can ever be sealed here.
  virtual void refuse(SnapshotId snapshot, Done done) = 0;
  /// This replica knows that mark to be confirmed.
  [[nodiscard]] virtual bool has_refused(SnapshotId snapshot) const = 0;
  /// This replica was paused when the deadline of that submission came. The note is its own, and outlasts a restart.
  virtual void note_overslept(SnapshotId snapshot) = 0;
  [[nodiscard]] virtual bool has_overslept(SnapshotId snapshot) const = 0;
  /// The ledger's length when the snapshot's submission was confirmed. 0 if it has not been.
  [[nodiscard]] virtual std::uint64_t confirmed_after_slot(SnapshotId snapshot) const = 0;
  /// Those of `snapshots` for which one of a majority knows of a vote for that mark, or if `or_decided` of the ledger's
  /// decision. They include all for which any replica has been told yes. Nothing without a majority.
  virtual void find_refusals(std::vector<SnapshotId> snapshots, bool or_decided,
                             std::function<void(std::optional<std::set<SnapshotId>>)> done) = 0;
  /// How many know that the ledger has decided the snapshot. Nothing without a majority.
  virtual void find_decision(SnapshotId snapshot, std::function<void(std::optional<Share>)> done) = 0;
  /// The ledger has decided. `seal` names the bundle to keep, if the snapshot was published; the others may go.
  /// It is harmless to say this again.
  virtual void settle(SnapshotId snapshot, std::optional<Digest> seal) = 0;

  /// Confirms a note as it does a submission. Whatever the answer, this replica keeps it unless it has a higher
  /// version or no room, and the siblings copy it in time. Nothing removes a note.
  virtual void write_note(std::string_view key, center::Note note, Done done) = 0;
  /// Keeps a note at this replica, if need be in memory until its disk has room.
  virtual void keep_note(std::string_view key, center::Note note) = 0;
  /// Says whether this replica's own disk has a note that was just written.
  virtual void sync_note(std::string_view key, Disk::Synced done) = 0;
  /// This replica's, of version 0 if it has none. After `sync_with_siblings` it is no older than any confirmed before.
  [[nodiscard]] virtual center::Note note(std::string_view key) const = 0;
  /// Likewise, up to `limit` with `after < key < end`, in order.
  [[nodiscard]] virtual std::vector<KeyedNote> notes(std::string_view after, std::string_view end,
                                                     std::size_t limit) const = 0;
  /// Tells of each note whose key has this prefix: now, and whenever one changes. `seen` must not call the store.
  virtual void watch_notes(const std::string& prefix, std::function<void(const KeyedNote&)> seen) = 0;
  /// Frees the value's room at this replica alone. The version stays, so no earlier value comes back.
  virtual void drop_note_value(std::string_view key) = 0;

  /// From this disk, or else through a sibling. One that gives no sign of life is waited for during 2 s.
  virtual void fetch(const Digest& digest, std::function<void(Fetched)> done) = 0;

  /// Reads the logs of a majority that has caught up to their ends, and syncs. This disk then has the record of all
  /// that was confirmed before.
  virtual void sync_with_siblings(Done done) = 0;
  /// The same, and the disk then also has all that was `unwitnessed` since the ledger had that length. If the center
  /// has recovered since, this needs every sibling.
  virtual void sync_unwitnessed(std::uint64_t since_slot, Done done) = 0;

  /// Raises the center's read position to at least `known`, and gives the highest one, once a majority has synced
  /// it. Nothing without a majority.
  virtual void read_position(std::uint64_t known, std::function<void(std::optional<std::uint64_t>)> done) = 0;
};

}  // namespace tieline::store
