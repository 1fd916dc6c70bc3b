#pragma once

#include <cstddef>
#include <filesystem>

namespace tieline::cli {

struct ReplayOptions {
  std::filesystem::path federation;
  double period_s = 30;   ///< From one snapshot's start to the next one's, which also waits for its outcome.
  std::size_t count = 0;  ///< 0 for each file once. More than there are files starts over with the first.
  bool json = false;
};

/// Submits each center's snapshots to that center under fresh IDs, and prints a line for each.
/// True if all were published, and read alike at every center.
bool replay(const ReplayOptions& options);

}  // namespace tieline::cli
