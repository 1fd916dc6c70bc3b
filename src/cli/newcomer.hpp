#pragma once

#include <functional>

#include "node/settings/config.hpp"

namespace tieline::cli {

/// A new replica may be started before its `federation.toml` lists it. It then listens at its address, for which its
/// center's approval may be waiting, and fetches the charter once that is adopted. Any other replica returns at once.
/// False if a signal has ended the wait.
/// `require_fit` throws if the replica could not run with these settings.
bool await_own_charter(const node::SettingsText& text, const std::function<void(const node::NodeConfig&)>& require_fit);

/// For a replica that waits, and would find out too late. Throws InputError unless it could make or use the folder.
void require_writable(const std::filesystem::path& data_dir);

}  // namespace tieline::cli
