#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/digest.hpp"
#include "base/ids.hpp"

namespace tieline::store {

/// Replicas of one center, by index.
using Indices = std::set<std::uint32_t>;

/// The ledger, as it bears witness for one center's storage. It knows which replicas may lack a confirmed write, and
/// which solutions the center must hold. docs/internals/replication.md has the argument.
class Witness {
 public:
  struct Declaration {
    Indices excused;        ///< They may lack a write that the declaring replica has confirmed.
    bool recovers = false;  ///< It catches up without some of its siblings.
  };

  struct Solution {
    SnapshotId snapshot{};
    Digest submission;
    Digest seal;
  };

  /// What a stretch of the ledger says that this center has stored.
  struct Holdings {
    std::vector<Solution> solutions;
    std::vector<Digest> models;
    std::uint64_t last_slot = 0;
  };

  virtual ~Witness() = default;

  /// Until then it takes no declaration, and what it says may be out of date.
  [[nodiscard]] virtual bool enrolled() const = 0;
  [[nodiscard]] virtual std::uint64_t position() const = 0;
  /// The slot of the latest solution, or 0.
  [[nodiscard]] virtual std::uint64_t published_slot() const = 0;
  /// The slot in which a replica of this center last declared a recovery, or 0.
  [[nodiscard]] virtual std::uint64_t recovered_slot() const = 0;
  /// A replica's last declaration that was decided.
  [[nodiscard]] virtual Declaration declared(std::uint32_t replica) const = 0;
  /// It has declared something other than a recovery.
  [[nodiscard]] virtual bool caught_up_once(std::uint32_t replica) const = 0;
  /// The slot of the last takeover that shut its machine out, or 0.
  [[nodiscard]] virtual std::uint64_t ousted_slot(std::uint32_t replica) const = 0;
  /// No successor of that has caught up. So it holds nothing.
  [[nodiscard]] bool is_vacant(std::uint32_t replica) const {
    return ousted_slot(replica) > 0 && !caught_up_once(replica);
  }
  /// This replica's, while it waits to be decided.
  [[nodiscard]] virtual std::optional<Declaration> declaring() const = 0;
  /// Whether the snapshot was published with anything but this submission from this center, or without the center.
  [[nodiscard]] virtual bool published_without(SnapshotId snapshot, const Digest& submission) const = 0;
  [[nodiscard]] virtual bool has_decided(SnapshotId snapshot) const = 0;
  /// Of a few slots after `after`.
  [[nodiscard]] virtual Holdings holdings(std::uint64_t after) const = 0;

  /// Does nothing unless it is enrolled and no declaration waits.
  virtual void declare(const Declaration& declaration) = 0;
};

}  // namespace tieline::store
