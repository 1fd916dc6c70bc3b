#pragma once

// Versions of all that replicas send to each other and store. docs/upgrades.md says how to add one.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "base/federation.hpp"
#include "base/ids.hpp"

namespace tieline::ledger {

using Protocol = std::uint32_t;

/// The first version that a ledger records.
inline constexpr Protocol first_protocol = 8;

struct ProtocolRange {
  Protocol oldest = 0;
  Protocol newest = 0;

  [[nodiscard]] bool contains(Protocol protocol) const { return oldest <= protocol && protocol <= newest; }
  [[nodiscard]] bool overlaps(ProtocolRange other) const { return oldest <= other.newest && other.oldest <= newest; }
  /// Such as "protocol version 8" or "protocol versions 8 to 9".
  [[nodiscard]] std::string text() const {
    return oldest == newest ? "protocol version " + std::to_string(oldest)
                            : "protocol versions " + std::to_string(oldest) + " to " + std::to_string(newest);
  }
};

/// A disk is of a version that this program lacks.
class UnsupportedProtocol : public InputError {
 public:
  using InputError::InputError;
};

/// This program's. It has an object file to itself, which tests replace to get a later release.
ProtocolRange supported_protocols();

/// How far an upgrade has come, as one replica sees it.
struct ProtocolStatus {
  std::optional<Protocol> active;  ///< Nothing until the ledger has recorded one.
  ProtocolRange supported;
  std::optional<Protocol> next;  ///< A later one that some replica supports.
  /// The replicas that do not support `next`, or are not known to run. With none, the next solution activates it.
  std::vector<ReplicaId> held_back_by;
};

}  // namespace tieline::ledger
