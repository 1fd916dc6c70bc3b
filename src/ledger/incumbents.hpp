#pragma once

#include <map>

#include "ledger/context.hpp"
#include "ledger/survey.hpp"

namespace tieline::ledger {

/// Keeps a machine that has been replaced from taking its place back while its successor runs.
///
/// Such a machine may know nothing of its successor, and an operator may also want it back. So it is turned away only
/// on proof that both run at once: the holder of the seat echoes the caller's boot ID.
class Incumbents {
 public:
  Incumbents(const Context& context, const Survey& survey) : context_(context), survey_(survey) {}

  [[nodiscard]] Rivalry judge(ReplicaId replica, SeatClaim claim) const;
  /// Answers a challenge, or takes note of an answer.
  void hear(ReplicaId from, const peer::LedgerMessage& message);

 private:
  struct Proof {
    BootId holder{};
    BootId caller{};

    bool operator==(const Proof&) const = default;
  };

  const Context& context_;
  const Survey& survey_;
  std::map<ReplicaId, Proof> proofs_;
};

}  // namespace tieline::ledger
