#pragma once

// For commands that read a data folder beside its running replica.

#include <cstdint>
#include <filesystem>

#include "cli/client.hpp"
#include "node/settings/config.hpp"

namespace tieline::cli {

/// It has no token, and so serves only for health.
Endpoint own_replica(const std::filesystem::path& settings_file, const node::DataConfig& config);

/// Health speaks of a replica's memory, which is ahead of its disk. False if the disk has not reached that `position`
/// in the ledger within 10 s.
bool await_stored(const node::DataConfig& config, std::uint64_t position);

}  // namespace tieline::cli
