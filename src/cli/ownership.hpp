#pragma once

#include <filesystem>

namespace tieline::cli {

/// Throws InputError unless this process runs as the owner of `path`. Secrets and data are for their owner alone, so
/// what root wrote in a service's folder would keep the replica from starting.
void require_owner(const std::filesystem::path& path);

}  // namespace tieline::cli
