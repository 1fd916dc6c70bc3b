#include "node/seat_file.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "node/host.hpp"
#include "node/replace_file.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {

SeatFile::SeatFile(const NodeConfig& config)
    : file_(config.keys_dir / (replica_name(config.self.index) + ".seat")), host_(host_of(config)) {
  std::uint64_t host = 0;
  ledger::Slot slot = 0;
  if (std::ifstream text(file_); text >> host >> slot && host == host_) {
    claim_.seated_at = slot;
    text >> claim_.seated_boot;  // Up to release 0.8.0, the file ends before it.
  }
}

void SeatFile::save(ledger::SeatClaim claim) const {
  try {
    replace_file(file_, fmt::format("{} {} {}\n", host_, claim.seated_at, claim.seated_boot), FileMode::owner_only);
  } catch (const std::exception& error) {
    spdlog::warn("event=seat_not_saved cause={:?}", error.what());
  }
}

}  // namespace tieline::node
