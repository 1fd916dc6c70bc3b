#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/processes.hpp"

namespace tieline::cli {

struct UpOptions {
  std::filesystem::path federation;
  /// Centers (`area-3`) or replicas (`area-3/0`). Without any, those whose host is this machine.
  std::vector<std::string> only;
  /// Above the time that a start may wait for silent replicas.
  double timeout_s = 120;
  Lifetime lifetime = Lifetime::detached;
};

/// Starts the replicas that are not running, and returns once all are healthy and have their center's model.
/// On failure it stops the ones that it started.
void up(const UpOptions& options);

}  // namespace tieline::cli
