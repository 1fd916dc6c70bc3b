#pragma once

#include <optional>
#include <set>
#include <vector>

#include "node/service/client_service.hpp"

namespace tieline::node {

/// Which of the solutions in its ledger this replica has on its own disk. One that is parted from its siblings goes on
/// hearing of solutions, and gets none.
class HeldSolutions {
 public:
  explicit HeldSolutions(const ClientService::Context& context) : context_(context) {}

  [[nodiscard]] std::optional<ledger::Entry> newest();
  /// Of the recent ones, oldest first, with those that need one of the `absent_models`. Those that the whole center has
  /// lost already are left out.
  [[nodiscard]] std::vector<SnapshotId> lacking(const std::set<Digest>& absent_models) const;

 private:
  /// Nothing unless the entry is a solution with a part of this center's.
  [[nodiscard]] std::optional<bool> holds(const ledger::Entry& entry) const;

  const ClientService::Context& context_;
  std::optional<ledger::Entry> newest_;
  ledger::Slot searched_up_to_ = 0;
};

}  // namespace tieline::node
