#pragma once

#include <cstdint>
#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"

namespace tieline::store {

/// The replicas without which this one may confirm a write.
///
/// A write is confirmed only once every replica holds it, but for those that its writer has excused in the ledger. So
/// after a power cut the ledger can say which replicas are sure to have had everything. An excuse is given when a
/// replica is away or late, and withdrawn when that replica has synced all that was confirmed without it.
class Excuses {
 public:
  Excuses(const Context& context, Rows& rows, Catalog& catalog, const Calls& calls);

  /// For when this replica has caught up. It takes over the excuses of its earlier boots.
  void start();
  /// Tells the ledger, once for all its boots, that this replica has caught up.
  void introduce();

  /// Whether a write that a majority holds should wait a little longer for this replica.
  [[nodiscard]] bool expected(std::uint32_t replica) const;
  /// Whether `fact` may be confirmed without the `missing`. If so it is now in the catalog. If not, it asks the ledger.
  [[nodiscard]] bool confirm_without(const Indices& missing, const Record& fact);

  /// For a replica that may have to take over a write: excuses those that are not connected, ahead of need.
  void excuse_disconnected();

  /// Takes note of how far a sibling has read this replica's log, and says whether it is excused.
  bool polled(std::uint32_t sibling, const Request::Pull& pull);

 private:
  struct Absentee {
    std::uint64_t lacks_up_to = 0;  ///< In this replica's log of changes.
    bool caught_up = false;
    Instant given_up_at = Instant::min();
    int silent_ticks = 0;
  };

  [[nodiscard]] Indices excused() const { return context_.witness.declared(context_.self.index).excused; }
  /// Since a write last went on without it.
  [[nodiscard]] bool has_answered(std::uint32_t replica) const;
  /// For excuses that another has given: they last until all that this replica has now is copied.
  void inherit();
  void inherit_after_a_takeover();
  void give_up_on(const Indices& replicas);
  void excuse(const Indices& replicas);
  void excuse_minority(const Indices& away);
  void withdraw();
  void tick();

  const Context& context_;
  Rows& rows_;
  Catalog& catalog_;
  const Calls& calls_;
  std::vector<Absentee> replicas_;
  std::uint64_t takeover_slot_ = 0;  ///< The last that has been heeded.
};

}  // namespace tieline::store
