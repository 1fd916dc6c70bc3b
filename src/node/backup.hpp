#pragma once

#include <filesystem>

#include "node/config.hpp"
#include "store/backup.hpp"

namespace tieline::node {

/// Copies a replica's data, also while it runs.
store::Copied back_up(const DataConfig& config, const std::filesystem::path& backup);
/// Fills the replica's empty data folder from its own backup. It counts as a lost disk until it has caught up.
store::Copied restore(const DataConfig& config, const std::filesystem::path& backup);

}  // namespace tieline::node
