#pragma once

#include <filesystem>

#include "ledger/ledger.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

/// Where this machine last took its replica's seat, kept outside the data folder. So a machine that has been replaced
/// does not pass for a new one when that folder is emptied. A copy of the file on another machine says nothing.
class SeatFile {
 public:
  explicit SeatFile(const NodeConfig& config);

  /// As of the start, and with no `boot`. Empty if it never has.
  [[nodiscard]] ledger::SeatClaim claim() const { return claim_; }
  /// On any thread. A failure is only logged.
  void save(ledger::SeatClaim claim) const;

 private:
  std::filesystem::path file_;
  std::uint64_t host_;
  ledger::SeatClaim claim_;
};

}  // namespace tieline::node
