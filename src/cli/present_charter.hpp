#pragma once

// A replica saves each charter that is adopted. The operator's folder lies on no replica's machine, so it has to ask.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/settings/federation_config.hpp"

namespace tieline::cli {

/// Brings the `federation.toml` of a center's folder up to the revision that its replicas serve under, and says whether
/// any of them answered. `passed_over` is neither asked nor sent the token.
bool update_charter(const std::filesystem::path& center, std::optional<std::uint32_t> passed_over = std::nullopt,
                    bool allow_stale = false);

/// The shared settings that the replicas run with, of those that answer.
std::map<std::uint32_t, std::string> running_settings(const std::filesystem::path& center, std::uint32_t passed_over);

/// Throws InputError if `address` would move the replica, and the folder's charter has no quorum without it.
void require_movable(const std::filesystem::path& center, ReplicaId replica, const node::Address& address);

/// Whether the folder has the settings of more replicas than its `federation.toml` lists.
bool awaits_growth(const std::filesystem::path& center);

/// The amendment whose approval the center holds until new replicas run, if any replica tells of one.
std::optional<node::FederationConfig> held_charter(const std::filesystem::path& center);

/// The centers' folders in a federation's folder.
std::vector<std::filesystem::path> centers_in(const std::filesystem::path& federation);

}  // namespace tieline::cli
