#pragma once

#include "ledger/ledger.hpp"
#include "store/witness.hpp"

namespace tieline::node {

/// Shows one center's storage what the ledger says about that center.
class LedgerWitness final : public store::Witness {
 public:
  LedgerWitness(CenterId center, ledger::Ledger& ledger) : center_(center), ledger_(ledger) {}

  [[nodiscard]] bool enrolled() const override { return ledger_.enrolled(); }
  [[nodiscard]] std::uint64_t position() const override { return ledger_.position(); }
  [[nodiscard]] std::uint64_t published_slot() const override;
  [[nodiscard]] std::uint64_t recovered_slot() const override { return ledger_.recovered_slot(center_); }
  [[nodiscard]] Declaration declared(std::uint32_t replica) const override;
  [[nodiscard]] bool caught_up_once(std::uint32_t replica) const override {
    return ledger_.caught_up_once({center_, replica});
  }
  [[nodiscard]] std::uint64_t ousted_slot(std::uint32_t replica) const override {
    return ledger_.ousted_slot({center_, replica});
  }
  [[nodiscard]] std::optional<Declaration> declaring() const override;
  [[nodiscard]] bool published_without(SnapshotId snapshot, const Digest& submission) const override;
  [[nodiscard]] bool has_decided(SnapshotId snapshot) const override;
  [[nodiscard]] Holdings holdings(std::uint64_t after) const override;
  void declare(const Declaration& declaration) override;

 private:
  CenterId center_;
  ledger::Ledger& ledger_;
};

}  // namespace tieline::node
