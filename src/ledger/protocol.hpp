#pragma once

// Versions of all that replicas send to each other and store. docs/internals/changes.md says how to add one.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/check.hpp"
#include "base/ids.hpp"

namespace tieline::ledger {

using Protocol = std::uint32_t;

/// The first version that a ledger records.
inline constexpr Protocol first_protocol = 8;

/// The one that this program speaks. It has an object file to itself, which tests replace to get a later release.
Protocol own_protocol();

struct Protocols {
  Protocol spoken = own_protocol();
  /// What its seat says. That is a later one while it stands in for a program which speaks that, and will hand back.
  Protocol offered = spoken;
};

/// A disk is of a version that this program lacks.
class UnsupportedProtocol : public InputError {
 public:
  using InputError::InputError;
};

/// How far an upgrade has come, as one replica sees it.
struct ProtocolStatus {
  std::optional<Protocol> active;  ///< Nothing until the ledger has recorded one.
  Protocols own;
  std::optional<Protocol> next;  ///< A later one that some replica offers.
  /// The replicas that do not offer `next`, or are not known to run. With none, the next solution activates it.
  std::vector<ReplicaId> held_back_by;
};

}  // namespace tieline::ledger
