#pragma once

#include <functional>
#include <utility>

#include "ledger/ledger.hpp"
#include "node/transport/greeter.hpp"

namespace tieline::node {

/// Tells peers what the ledger knows of this process, and the ledger what they say.
class LedgerGreeter final : public Greeter {
 public:
  /// The ledger is made after the transport, but before any greeting.
  explicit LedgerGreeter(std::function<ledger::Ledger&()> ledger) : ledger_(std::move(ledger)) {}

  void introduce(wire::Greeting& own) const override;
  std::optional<Objection> examine(ReplicaId caller, const wire::Greeting& greeting) override;
  void found_incompatible(ReplicaId peer, const wire::Greeting& greeting) override;
  void replaced() override { ledger_().displace(); }

 private:
  std::function<ledger::Ledger&()> ledger_;
};

}  // namespace tieline::node
