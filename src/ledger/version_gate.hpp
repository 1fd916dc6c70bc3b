#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ledger/context.hpp"
#include "ledger/roll_call.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// Decides when a protocol version may be activated, and when this program cannot take part.
///
/// A seat records the newest version that its boot offers. A program changes only with a restart, which takes a new
/// seat, so the seats follow every upgrade and rollback.
class VersionGate {
 public:
  VersionGate(const Context& context, const Survey& survey) : context_(context), survey_(survey) {}

  [[nodiscard]] ProtocolStatus status() const;
  /// The record that seats the waiting boots. If the log is of an earlier version than they speak, it activates theirs.
  /// Nothing if that would shut a replica out.
  [[nodiscard]] std::optional<peer::Record> joining() const;
  /// If the record is a solution that can activate a version, this calls the roll.
  void expect(const peer::Record& record, Instant until);
  [[nodiscard]] std::optional<Instant> holds_solutions_until() const { return roll_call_.awaited_until(); }
  void hear_roll_call(ReplicaId from, const peer::LedgerMessage& message);
  /// Has a solution activate the version that all offer, if all have just answered. No other snapshot is being solved
  /// at that moment.
  void activate_with(peer::Record& record) const;

  /// If a solution has not activated the version that all seem to offer, this finds out for `status` who hangs.
  void decided(const peer::Record& record);

  /// Takes note of the version that a replica works under, if this one cannot connect with it.
  void hear(ReplicaId replica, Protocol protocol);
  void connected(ReplicaId replica) { later_.erase(replica); }
  /// Why this program must stop, in words for its operator.
  [[nodiscard]] std::optional<std::string> objection() const;

 private:
  [[nodiscard]] ProtocolStatus status_by_seats() const;
  [[nodiscard]] std::vector<ReplicaId> looked_after() const;
  [[nodiscard]] std::vector<ReplicaId> unanswered() const;
  [[nodiscard]] std::vector<ReplicaId> withholding() const;
  [[nodiscard]] std::optional<Protocol> activated_by(const peer::Record& record) const;

  const Context& context_;
  const Survey& survey_;
  RollCall roll_call_{context_};
  std::map<ReplicaId, Protocol> later_;      ///< Those that work under a later version than this replica offers.
  std::map<ReplicaId, BootId> withholding_;  ///< By their last answers to a roll call.
  std::optional<Instant> called_at_;
};

}  // namespace tieline::ledger
