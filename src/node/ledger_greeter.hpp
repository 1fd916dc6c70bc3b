#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "ledger/ledger.hpp"
#include "node/settings/config.hpp"
#include "node/transport/greeter.hpp"

namespace tieline::node {

/// Tells peers what the ledger knows of this process, and the ledger what they say.
class LedgerGreeter final : public Greeter {
 public:
  /// For the greeting of a peer that speaks another protocol version.
  using Incompatible = std::function<void(const wire::Greeting&)>;

  /// The ledger is made after the transport, but before any greeting. `seated_before` is from the SeatFile.
  LedgerGreeter(const NodeConfig& config, ledger::SeatClaim seated_before, ledger::Protocol activated_on_disk,
                std::function<ledger::Ledger&()> ledger, Incompatible incompatible)
      : config_(config),
        seated_before_(seated_before),
        activated_on_disk_(activated_on_disk),
        ledger_(std::move(ledger)),
        incompatible_(std::move(incompatible)) {}

  void introduce(wire::Greeting& own) const override;
  [[nodiscard]] bool has_taken_part(CenterId center) const override;
  void add_endorsements(wire::Greeting& own) override;
  std::optional<Objection> examine(ReplicaId caller, const wire::Greeting& greeting) override;
  void found_incompatible(ReplicaId peer, const wire::Greeting& greeting) override;
  void replaced() override { ledger_().displace(); }

 private:
  const NodeConfig& config_;
  ledger::SeatClaim seated_before_;
  ledger::Protocol activated_on_disk_;
  std::function<ledger::Ledger&()> ledger_;
  Incompatible incompatible_;
  std::optional<std::vector<std::string>> endorsements_;  ///< An amendment starts a new run, so they are read once.
};

}  // namespace tieline::node
