#pragma once

#include <map>
#include <optional>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Finds out whether the holder of every seat is running now. A connection or a hub's roster may be out of date.
class RollCall {
 public:
  explicit RollCall(const Context& context) : context_(context) {}

  /// Asks all anew. Their answers are awaited for a moment, and well short of `needed_by`.
  void begin(Instant needed_by);
  /// Answers a call, or takes note of an answer.
  void hear(ReplicaId from, const peer::LedgerMessage& message);

  /// Nothing once it is not worth waiting any longer.
  [[nodiscard]] std::optional<Instant> awaited_until() const;
  [[nodiscard]] bool finds_all() const;

 private:
  void ask();
  [[nodiscard]] Duration patience() const { return context_.crowd() * std::chrono::seconds(1); }

  const Context& context_;
  std::uint64_t nonce_ = 0;
  Instant began_at_ = Instant::min();
  Instant awaited_until_ = Instant::min();
  std::map<ReplicaId, BootId> unanswered_;
};

}  // namespace tieline::ledger
