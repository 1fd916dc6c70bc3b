#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/catalog.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Decides whether the replicas that a start has polled are sure to hold all that the center has confirmed.
///
/// It assumes only that the replicas which have lost their disks, and not caught up, are a minority. So a group has a
/// member that has forgotten nothing if it is a majority, or if one of it is healthy, or was so earlier in its process.
/// docs/internals/replication.md has the argument.
class Proof {
 public:
  struct Polled {
    Indices replicas;  ///< This one too.
    Indices healthy;
    Indices carrying_on;     ///< The siblings that were healthy up to an amendment.
    bool has_moved = false;  ///< This replica last ran on another host.
  };

  Proof(const Context& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  /// Reads what the ledger says of excuses. That is true only of polls that begin afterwards.
  void begin_polls();
  /// Declares a recovery in the ledger, if it needs one.
  [[nodiscard]] bool suffices(const Polled& polled);
  /// Whether the ledger has since said something that new polls could use.
  [[nodiscard]] bool outdated() const { return timeout_report() != excuses_; }

  enum class Holdings { held, lacking, more_to_check };
  /// Compares the catalog with the next stretch of the ledger, unless the polls have made that needless.
  [[nodiscard]] Holdings check_holdings();
  /// Whether it may go on without a blob that none of the polled replicas has. If that is a loss, it is recorded.
  [[nodiscard]] bool can_spare(const Want& want);
  /// For when all else is done.
  void conclude();

  /// Why the last of the checks above failed.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }
  void override_wait() { overridden_ = true; }
  [[nodiscard]] bool rests_on_all_replicas() const { return ground_ == Ground::all_replicas; }
  [[nodiscard]] bool rests_on_override() const { return ground_ == Ground::operator_override; }

 private:
  enum class Ground { all_replicas, healthy_majority, ledger, operator_override };

  [[nodiscard]] std::optional<std::vector<Indices>> timeout_report() const;
  bool lacks(const std::string& what);
  bool fails(std::string obstacle);

  const Context& context_;
  Catalog& catalog_;
  Ground ground_ = Ground::all_replicas;
  std::optional<std::uint64_t> declared_after_slot_;
  std::optional<std::vector<Indices>> excuses_;  ///< By writer. Nothing before this recovery is in the ledger.
  /// Those that the ledger has never known to catch up. Version 0.3.0 confirmed writes without saying who lacked them.
  Indices unproven_;
  bool only_unproven_ = false;  ///< The polled replicas would not do without them.
  bool has_history_ = false;    ///< The ledger names something of this center's.
  std::uint64_t checked_slot_ = 0;
  bool overridden_ = false;
  std::string obstacle_;
};

}  // namespace tieline::store
