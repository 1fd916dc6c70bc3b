#pragma once

// The later program's half of an upgrade. See docs/internals/changes.md.

#include <filesystem>
#include <optional>
#include <string>

#include "node/node.hpp"

namespace tieline::cli {

/// Where the previous release's program belongs. It may not be there.
std::filesystem::path previous_program();

/// Finds out whether the federation is still on an earlier protocol version.
class HandOver {
 public:
  /// Without `hand_over`, the replica waits. If the earlier program has just handed back, others are about to.
  HandOver(node::Node& node, bool is_handed_back, Task hand_over);
  HandOver(const HandOver&) = delete;
  HandOver& operator=(const HandOver&) = delete;

  /// Why the replica waits, if it does.
  [[nodiscard]] std::optional<std::string> warning() const;

 private:
  [[nodiscard]] Duration patience() const;
  void watch(ledger::Slot position);
  void found_earlier();

  node::Node& node_;
  Task hand_over_;
  Instant heeds_greetings_from_;
  bool is_waiting_ = false;
};

}  // namespace tieline::cli
