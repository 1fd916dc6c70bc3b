#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "node/service/client_service.hpp"

namespace tieline::node {

/// The answer of a replica that cannot tell what its center has shown.
Refusal out_of_touch();

/// How far into the ledger this center's clients have seen, whichever replica they asked.
///
/// The center's read position is the slot of the newest solution that it has shown. A replica raises it on a majority
/// before it shows a newer one, and reads it from a majority before it says "the latest" or "there is none".
class ReadWatermark {
 public:
  explicit ReadWatermark(const ClientService::Context& context) : context_(context) {}

  /// Calls `done` once `ready` holds or `limit` has passed. `ready` is tried now and at every `wake`.
  void hold(Duration limit, std::function<bool()> ready, Task done);
  void wake();

  /// Gives `slot` once a majority knows that its solution may have been shown, so that no sibling denies it afterwards.
  void before_showing(ledger::Slot slot, const Answered<ledger::Slot>& done);
  /// Raises the read position to this replica's newest solution before any client asks, so that it can still be shown
  /// if the siblings are lost.
  void keep_up();
  /// Raises the read position to this replica's newest solution, and gives it once this replica has reached it.
  void reach(const Answered<ledger::Slot>& done);

  /// Gives `slot` once a majority knows of the ledger's refusal there, so that no sibling calls the snapshot pending
  /// afterwards. The read position stays, or a center could lose `latest` with the only holder of a refusal.
  void before_showing_refusal(ledger::Slot slot, SnapshotId snapshot, const Answered<ledger::Slot>& done,
                              Duration waited = {});
  /// Both of those, for any outcomes of the ledger's.
  void before_showing_all(const std::vector<SnapshotState>& outcomes, const Answered<ledger::Slot>& done);
  /// Gives false if no sibling can have shown an outcome of the ledger's. Otherwise it refuses, once the snapshot has
  /// `ended` here too or the wait for that is over.
  void rule_out_decision(SnapshotId snapshot, const std::function<bool()>& ended, const Answered<bool>& done);
  /// Those of these undecided snapshots that a sibling may have shown as refused by this center alone, or if
  /// `or_decided` with any outcome.
  void find_refusals(std::vector<SnapshotId> snapshots, bool or_decided, const Answered<std::set<SnapshotId>>& done);
  /// False if no sibling can have shown that. Otherwise it sees the refusal through, since its writer may be gone.
  void confirm_refusal(SnapshotId snapshot, const Answered<bool>& done);

  /// How long a read that can do without a majority waits for one.
  [[nodiscard]] Duration patience() const;

 private:
  struct Held {
    std::function<bool()> ready;
    Task done;
  };

  void release(std::uint64_t ticket);
  void find_decision(SnapshotId snapshot, const Answered<store::Share>& done);
  /// No wait at all unless this replica and the siblings that `may_answer` are a majority.
  [[nodiscard]] Duration patience_for(const std::function<bool(ReplicaId)>& may_answer) const;
  [[nodiscard]] ledger::Slot newest_solution() const;
  /// Raises the read position to at least `slot`, and gives it.
  void offer(ledger::Slot slot, Answered<ledger::Slot> done);

  const ClientService::Context& context_;
  std::map<std::uint64_t, Held> held_;
  std::uint64_t next_ticket_ = 0;
  ledger::Slot confirmed_ = 0;  ///< The highest read position that a majority is known to have.
  ledger::Slot shown_refusal_ = 0;
  bool keeping_up_ = false;
};

}  // namespace tieline::node
