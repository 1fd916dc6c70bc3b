#pragma once

#include <functional>
#include <map>
#include <vector>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// Finds out whether this replica's log is up to date. One that is cut off stays enrolled, and just hears no news.
class PositionCheck {
 public:
  explicit PositionCheck(const Context& context) : context_(context) {}

  /// See Ledger::confirm_position. Callers that come during one roll call share the next.
  void ask(std::function<void(bool)> done);
  /// Takes note of an answer to a roll call.
  void hear(ReplicaId from, const peer::LedgerMessage& message);
  /// The log has grown.
  void review();

 private:
  void begin();
  void call(int tries_left);
  void end(bool is_confirmed);

  const Context& context_;
  std::uint64_t nonce_ = 0;  ///< Of the roll call under way, or 0.
  std::map<ReplicaId, peer::LedgerMessage> answers_;
  std::vector<std::function<void(bool)>> waiting_;
  std::vector<std::function<void(bool)>> waiting_for_next_;
};

}  // namespace tieline::ledger
