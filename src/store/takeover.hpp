#pragma once

#include <functional>
#include <set>
#include <utility>

#include "store/catalog.hpp"
#include "store/finder.hpp"
#include "store/majority.hpp"

namespace tieline::store {

/// Sees through the submissions that their writers have left unconfirmed.
class Takeover {
 public:
  /// `unconfirmed` is that of ReplicatedStore::Events.
  Takeover(const Context& context, const Catalog& catalog, Finder& finder, Majority& majority,
           std::function<void(SnapshotId)> unconfirmed)
      : context_(context),
        catalog_(catalog),
        finder_(finder),
        majority_(majority),
        unconfirmed_(std::move(unconfirmed)) {}

  /// Submits this replica's vote again and again, until the ID is confirmed or decided.
  void watch(SnapshotId snapshot);
  [[nodiscard]] bool watching() const { return !watched_.empty(); }

 private:
  void submit_after(SnapshotId snapshot, Duration delay);

  const Context& context_;
  const Catalog& catalog_;
  Finder& finder_;
  Majority& majority_;
  std::function<void(SnapshotId)> unconfirmed_;
  std::set<SnapshotId> watched_;
};

}  // namespace tieline::store
