#pragma once

#include <deque>
#include <optional>

#include "ledger/ledger.hpp"

namespace tieline::node {

/// The end of the ledger as an overview shows it, however many other records lie between the outcomes. Each record is
/// read once at most.
class RecentOutcomes {
 public:
  static constexpr std::size_t most = 20;
  static constexpr ledger::Slot entries_per_read = 256;

  explicit RecentOutcomes(const ledger::Ledger& ledger) : ledger_(ledger) {}

  /// Newest first.
  const std::deque<ledger::Entry>& outcomes();
  /// The newest refused snapshot, if that is newer than the latest solution.
  std::optional<ledger::Entry> standing_refusal();

 private:
  void catch_up();

  const ledger::Ledger& ledger_;
  ledger::Slot read_to_ = 0;
  std::deque<ledger::Entry> outcomes_;
  std::optional<ledger::Entry> refusal_;  ///< The last one seen to stand, which superseded ones may have pushed out.
};

}  // namespace tieline::node
