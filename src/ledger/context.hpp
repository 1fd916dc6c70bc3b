#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "ledger/ballot.hpp"
#include "ledger/log.hpp"

namespace tieline::ledger {

inline constexpr std::uint32_t wire_format = 1;

/// What the parts of one replica's ledger share.
struct Context {
  ReplicaId self;
  BootId boot{};
  std::vector<ReplicaId> everyone;  ///< This replica too.
  Membership membership;
  Runtime& runtime;
  Link<peer::LedgerMessage>& link;
  Log log;
  std::function<void(std::string_view)> counted;
  /// A running mean of the time that one phase takes. Every timeout and backoff scales with it.
  Duration round_trip = std::chrono::milliseconds(20);

  /// Whether this boot votes on ordinary ballots in the open slot.
  [[nodiscard]] bool seated() const { return log.seat(self).boot == boot; }

  /// Adds the header.
  void send(std::span<const ReplicaId> to, peer::LedgerMessage message) const;
  void send(ReplicaId to, peer::LedgerMessage message) const { send(std::span(&to, 1), std::move(message)); }
  void count(std::string_view what) const;
  void observe_round_trip(Duration sample);
  /// A random time below `most`, which is positive.
  [[nodiscard]] Duration jitter(Duration most) const { return Duration(runtime.random() % most.count()); }
};

}  // namespace tieline::ledger
