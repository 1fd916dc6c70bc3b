#pragma once

#include <functional>
#include <optional>
#include <string>

#include "node/settings/config.hpp"

namespace tieline::node {

struct AuditRequest {
  std::optional<SnapshotId> snapshot;  ///< The latest solution, if absent.
  std::optional<std::string> digest;   ///< The solution's digest as another center shows it, in hexadecimal.
  std::size_t outages = 0;             ///< How many to check, spread evenly over the list; 0 for all.
};

/// Checks a solution in `config.data_dir`, and changes nothing there. Calls `passed` with a sentence for each check.
/// Throws std::runtime_error at the first that fails, and InputError if there is no such solution.
void audit_solution(const DataConfig& config, const AuditRequest& request,
                    const std::function<void(const std::string&)>& passed);

}  // namespace tieline::node
