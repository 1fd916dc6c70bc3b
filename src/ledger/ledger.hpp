#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "ledger/protocol.hpp"
#include "proto/ledger.pb.h"

namespace tieline::ledger {

/// A place in the log, from 1. Position n means that slots 1 to n are known.
using Slot = std::uint64_t;

/// Drawn at random at every start, and never 0.
enum class BootId : std::uint64_t {};

struct Entry {
  Slot slot = 0;
  Digest chain;  ///< Of this record and the chain before it.
  peer::Record record;
};

/// Whether anything shows that a disk was written in this federation.
enum class Provenance { own, unknown };

/// How another replica's log stands to this one.
enum class Kinship {
  prefix,  ///< This log has all of it.
  ahead,   ///< It is longer, so nothing is known yet.
  other_history,
};

/// The boots of one process's runs, from the last that held the replica's seat. It has none if none has.
struct Lineage {
  std::vector<std::uint64_t> boots;
  Slot since = 0;  ///< Where that one took it. A run that has lost its disk learns of the earlier holders again.
};

/// What a process says of itself when it asks for a connection.
struct SeatClaim {
  std::uint64_t boot = 0;
  Slot seated_at = 0;             ///< Where it, or an earlier process on its disk, last took the seat. 0 if none has.
  std::uint64_t seated_boot = 0;  ///< Which took it there, if known. After a restore, a slot can be filled twice.
};

/// What a machine knows of its place in its center.
struct Place {
  std::vector<std::uint32_t> backups;  ///< The replicas at the center's backup site, if it has one.
  Slot seated_at = 0;                  ///< Where this machine last took the seat, even with another disk.
};

/// Whether a caller's seat has passed to another process that is running.
enum class Rivalry { none, in_doubt, replaced };

/// The federation's one log of decisions, at one replica.
///
/// It keeps its own rules in every slot: an ID has one outcome for good, and published IDs increase strictly.
///
/// One run keeps one membership, and proposes only in the slots that belong to it. Before them it only votes and
/// learns.
class Ledger {
 public:
  struct Events {
    /// This replica has joined and caught up. Called once.
    Task enrolled;
    /// Every entry that this run learns, once, in order. Entries already on the disk at the start are not repeated.
    /// An entry may be reported before it is on this disk, so the run after a crash may learn it again.
    std::function<void(const Entry&)> decided;
    /// Optional. Something happened that operators count, such as a cold ballot.
    std::function<void(std::string_view what)> counted;
    /// Optional. This disk holds a charter that replaces this run's membership, or the activation of the protocol
    /// version that it has offered. So the run is no longer enrolled. It still hands out entries, until the caller
    /// starts another under the new charter, or the later program. Called once.
    Task superseded;
    /// Optional. `other_histories` has changed, and perhaps `forked`.
    Task histories_compared;
    /// Optional. Another process has taken this replica's seat, or it `is_ousted`. This run is over. Called once.
    Task displaced;
    /// Optional. This program lacks the active protocol version. This run is over. Called once.
    std::function<void(const std::string& message)> unsupported;
  };

  /// Starts at once, and calls no event before it returns. Throws InputError for a disk in an unknown format, or of a
  /// protocol version after the one that is spoken.
  static std::unique_ptr<Ledger> create(ReplicaId self, Membership membership, Duration cold_start_grace,
                                        Runtime& runtime, Disk& disk, Link<peer::LedgerMessage>& link, Events events,
                                        Provenance provenance = Provenance::own, Protocols protocols = {});

  virtual ~Ledger() = default;

  virtual void receive(ReplicaId from, const peer::LedgerMessage& message) = 0;

  /// Says that a proposal is coming, so that phase 1 can run meanwhile.
  virtual void prepare() = 0;
  /// Keeps trying until the record is decided or the rules exclude it. From `until` on, only a vote that has been cast
  /// for it can still decide it.
  virtual void propose(peer::Record record, Instant until) = 0;
  void propose(peer::Record record) { propose(std::move(record), Instant::max()); }
  /// Proposes this replica's `excused` and `recovers`, unless it is not enrolled or its last declaration still waits.
  virtual void declare(peer::Absence absence) = 0;
  /// An operator accepts the loss of what only this center's absent replicas know. A cold start then goes on without.
  virtual void override_wait() = 0;
  /// Before any message: the run before this one, in the same process, bequeaths its seat. An amendment leaves
  /// the seat empty. An activation leaves it with that run's boot, the `holder`.
  virtual void inherit_seat(BootId holder) = 0;
  /// While the later program could not take over, this run keeps the version that it has offered from being activated.
  virtual void withhold_offer(bool withholds) = 0;
  /// Before any message. Another center may be restoring a newer backup, so this disk counts in a cold start only once
  /// every center answers, or after an override.
  virtual void come_from_a_backup() = 0;
  [[nodiscard]] virtual bool is_from_a_backup() const = 0;
  /// Before any message: the `lineage` of the run before this one. Any other boot that has taken the seat since
  /// displaces this.
  virtual void descend_from(Lineage lineage) = 0;
  /// Before any message.
  virtual void place_at(Place place) = 0;
  /// Asks other replicas for entries beyond `position()`, when the caller has heard that there are some.
  virtual void catch_up() = 0;
  /// Fetches from a replica that the caller has heard to be at this position, if that is ahead.
  virtual void follow(ReplicaId replica, Slot position) = 0;
  /// Says within seconds whether this log has all that a quorum had learnt when it was asked, after this call.
  virtual void confirm_position(std::function<void(bool)> done) = 0;
  /// An enrolled replica, with which no connection is possible, has this version active.
  virtual void hear_of_protocol(ReplicaId replica, Protocol active) = 0;
  /// For a process that calls as `replica`. If it is in doubt, the holder of the seat is asked for the next call.
  virtual Rivalry judge(ReplicaId replica, SeatClaim claim) = 0;
  /// A peer has judged this process to be replaced.
  virtual void displace() = 0;

  [[nodiscard]] virtual bool enrolled() const = 0;
  /// For a run that is about to end: it was the last to hold its replica's seat, and has cast no vote since.
  [[nodiscard]] virtual bool bequeaths_seat() const = 0;
  [[nodiscard]] virtual Lineage lineage() const = 0;
  [[nodiscard]] virtual SeatClaim seat_claim() const = 0;
  /// The version that is active at `position`. It is 0 until the log has named one.
  [[nodiscard]] virtual Protocol protocol() const = 0;
  [[nodiscard]] virtual ProtocolStatus protocol_status() const = 0;
  /// Its start, or the end of its last pause of over a second or two.
  [[nodiscard]] virtual Instant awake_since() const = 0;
  /// False once its disk has taken no entry for so long that it learns no more, and so can have nothing decided.
  [[nodiscard]] virtual bool has_room() const = 0;
  /// Until it is enrolled: the replicas that do not answer.
  [[nodiscard]] virtual std::vector<ReplicaId> absent() const = 0;
  /// A message of that replica's has come in the last few seconds.
  [[nodiscard]] virtual bool hears(ReplicaId replica) const = 0;
  /// The replicas whose history contradicts this one's.
  [[nodiscard]] virtual std::vector<ReplicaId> other_histories() const = 0;
  /// They are most of some center. This replica is then not enrolled, and its entries must not be served.
  [[nodiscard]] virtual bool forked() const = 0;
  /// A quorum has seated this run, or has a prefix of its history. Until then its disk may be a stray.
  [[nodiscard]] virtual bool corroborated() const = 0;
  /// It has learnt of a charter or a protocol version that replaces this run's.
  [[nodiscard]] virtual bool superseded() const = 0;
  [[nodiscard]] virtual Kinship kinship(Slot position, std::string_view chain) const = 0;
  [[nodiscard]] virtual Slot position() const = 0;
  /// How many of those entries this replica would find after a power cut.
  [[nodiscard]] virtual Slot synced_position() const = 0;
  /// At `position`.
  [[nodiscard]] virtual const Digest& chain() const = 0;
  /// Up to `limit` entries after slot `after`.
  [[nodiscard]] virtual std::vector<Entry> entries(Slot after, std::size_t limit) const = 0;
  /// The `published` or `incomplete` entry of a snapshot.
  [[nodiscard]] virtual std::optional<Entry> outcome(SnapshotId snapshot) const = 0;
  [[nodiscard]] virtual std::optional<Entry> latest_published() const = 0;
  /// A replica's last declaration that was decided.
  [[nodiscard]] virtual const peer::Absence& declared(ReplicaId replica) const = 0;
  /// It has declared something other than a recovery, which it does only once its storage has caught up.
  [[nodiscard]] virtual bool caught_up_once(ReplicaId replica) const = 0;
  /// This replica's declaration that is not decided yet, or null.
  [[nodiscard]] virtual const peer::Absence* declaring() const = 0;
  /// The slot in which a replica of the center last declared a recovery, or 0. No seal from before it is published.
  [[nodiscard]] virtual Slot recovered_slot(CenterId center) const = 0;
  /// Whether the rules allow the record in the open slot.
  [[nodiscard]] virtual bool admits(const peer::Record& record) const = 0;
  [[nodiscard]] virtual const std::vector<std::uint32_t>& backups() const = 0;
  /// The slot of the last takeover that shut the replica's machines out, or 0.
  [[nodiscard]] virtual Slot ousted_slot(ReplicaId replica) const = 0;
  /// This machine is one of those.
  [[nodiscard]] virtual bool is_ousted() const = 0;
  /// False while this replica may have been ousted without knowing it.
  [[nodiscard]] virtual bool holds_lease() const = 0;
  /// When that ends, by Runtime::since_boot. Nothing that a majority of the center has granted may last longer.
  [[nodiscard]] virtual Duration lease_end() const = 0;
  /// Whether a sibling whose ledger ends there may be part of a majority with this replica.
  [[nodiscard]] virtual bool counts(ReplicaId sibling, Slot position) const = 0;
  /// The last amendment that was adopted.
  [[nodiscard]] virtual std::optional<peer::Amendment> amendment() const = 0;
  /// A center's approvals, of any revision, that are on the disk.
  [[nodiscard]] virtual std::vector<peer::Approval> approvals_by(CenterId center) const = 0;
  /// Those of its approvers that have yet to approve an amendment.
  [[nodiscard]] virtual std::vector<CenterId> awaited(const peer::Amendment& amendment) const = 0;
};

}  // namespace tieline::ledger
