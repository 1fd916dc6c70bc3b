#pragma once

// What a hub and the replicas that send through it have in common. No I/O.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "node/transport/framing.hpp"

namespace tieline::node {

/// A serialised envelope, and how it is to be queued.
struct Dispatch {
  Outbox::Envelope bytes;
  CancellationLevel priority = CancellationLevel::hasty;
  SnapshotId serves{};
};

enum class Reach : std::uint8_t { none, near, far };

/// Neither calls back before it returns.
struct RelayPorts {
  /// Over the connection to that replica.
  std::function<void(ReplicaId, const Dispatch&)> send;
  std::function<void(Duration, Task)> after;
  std::function<void(std::string_view event)> count;
};

/// A hub confirms what it has passed on within this time, and sooner if it has anything else for the sender.
inline constexpr Duration receipt_period = std::chrono::milliseconds(100);

Outbox::Envelope serialise(const wire::Relayed& relayed);
bool is_relayed(std::string_view bytes);
std::optional<wire::Relayed> parse_relayed(std::string_view bytes);

/// A replica's name in a wire::Relayed.
std::uint64_t wire_name(ReplicaId replica);
ReplicaId replica_named(std::uint64_t name);

}  // namespace tieline::node
