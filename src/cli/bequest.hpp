#pragma once

#include <optional>
#include <string>
#include <vector>

#include "ledger/ledger.hpp"
#include "proto/replication.pb.h"

namespace tieline::cli {

/// What one run of a replica leaves to the next in the same process, so that this needs no cold start.
struct Bequest {
  std::optional<center::LogCursor> stored;  ///< See ReplicatedStore::hand_over.
  std::optional<ledger::BootId> seat;       ///< See Ledger::inherit_seat.
  bool has_heard_all_siblings = false;
  std::vector<std::string> http_addresses;

  /// As NAME=VALUE, for the next release's program. That must read what this one writes.
  [[nodiscard]] std::string variable() const;
  /// Nothing unless the earlier program has handed back to this one.
  static std::optional<Bequest> take_from_environment();
};

}  // namespace tieline::cli
