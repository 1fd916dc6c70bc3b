#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "ledger/ballot.hpp"
#include "ledger/log.hpp"
#include "ledger/quorum.hpp"

namespace tieline::ledger {

inline constexpr std::uint32_t wire_format = 1;

/// How a run's membership stands to the charter of its open slot. A later protocol version supersedes it too.
enum class Standing { early, in_force, superseded };

/// What the parts of one replica's ledger share.
struct Context {
  ReplicaId self;
  BootId boot{};
  std::vector<ReplicaId> everyone;  ///< This replica too.
  Membership membership;
  Protocols protocols;
  Runtime& runtime;
  Link<peer::LedgerMessage>& link;
  Log log;
  std::function<void(std::string_view)> counted;
  /// A running mean of the time that one phase takes. Every timeout and backoff scales with it.
  Duration round_trip = std::chrono::milliseconds(20);
  bool override_given = false;
  /// Most replicas of some center have another history.
  bool forked = false;
  /// Another process has taken this boot's seat, or this program lacks the active protocol version. It sends nothing
  /// more, lest it be seated again.
  bool ended = false;
  /// See Ledger::inherit_seat.
  std::optional<BootId> heir_of;
  /// See Ledger::withhold_offer.
  bool withholds_offer = false;
  /// See Ledger::come_from_a_backup.
  bool from_a_backup = false;
  /// These two are its Place.
  std::vector<std::uint32_t> backups;
  Slot machine_seated_at = 0;

  [[nodiscard]] Standing standing() const;
  /// Its log has yet to activate the version that it speaks, or has activated a later one.
  [[nodiscard]] bool is_before_its_protocol() const { return log.protocol() < protocols.spoken; }
  [[nodiscard]] bool is_past_its_protocol() const { return log.protocol() > protocols.spoken; }
  /// Whether this run counts the open slot's quorums rightly. If not, it proposes nothing.
  [[nodiscard]] bool in_force() const { return standing() == Standing::in_force && !forked && !ended; }
  /// A vote is the same under any charter, so an early run casts it. A superseded one is about to end.
  [[nodiscard]] bool votes() const { return standing() != Standing::superseded && !forked && !ended; }
  /// Whether this boot votes on ordinary ballots in the open slot.
  [[nodiscard]] bool seated() const { return votes() && log.seat(self).boot == boot; }
  /// It votes like a seated boot until its replica's first seat under this charter and protocol version is given. No
  /// other boot can have voted on an ordinary ballot since they took effect, and this one remembers all its votes.
  [[nodiscard]] bool inherits_seat() const {
    return heir_of == log.seat(self).boot && in_force() && !is_before_its_protocol();
  }
  /// An operator's override serves for this start only.
  [[nodiscard]] bool overridden() const { return override_given && !seated(); }
  [[nodiscard]] bool restored() const { return from_a_backup && !override_given && !seated(); }

  [[nodiscard]] std::vector<ReplicaId> others() const;
  /// Without this replica, and without those of a charter that it has yet to learn.
  [[nodiscard]] std::vector<ReplicaId> members_among(const google::protobuf::RepeatedPtrField<peer::Boot>& named) const;
  /// Adds the header.
  void send(std::span<const ReplicaId> to, peer::LedgerMessage message) const;
  void send(ReplicaId to, peer::LedgerMessage message) const { send(std::span(&to, 1), std::move(message)); }
  void count(std::string_view what) const;
  void observe_round_trip(Duration sample);
  /// A longer sample measures an outage, not the network.
  [[nodiscard]] Duration longest_round_trip() const { return crowd() * std::chrono::milliseconds(250); }
  [[nodiscard]] int crowd() const { return crowd_of(everyone.size()); }
  /// Where any of a crowd could act, a few have turn 0, and twice as many each later turn. `shift` varies who they are.
  [[nodiscard]] int turn_of(ReplicaId replica, std::uint64_t shift) const;
  /// A random time below `most`, which is positive.
  [[nodiscard]] Duration jitter(Duration most) const { return Duration(runtime.random() % most.count()); }
};

}  // namespace tieline::ledger
