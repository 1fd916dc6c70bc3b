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

  /// As of the start. 0 if it never has.
  [[nodiscard]] ledger::Slot slot() const { return slot_; }
  /// On any thread. A failure is only logged.
  void save(ledger::Slot slot) const;

 private:
  std::filesystem::path file_;
  std::uint64_t host_;
  ledger::Slot slot_ = 0;
};

}  // namespace tieline::node
