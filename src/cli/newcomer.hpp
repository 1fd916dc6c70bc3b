#pragma once

#include <filesystem>

namespace tieline::cli {

/// A new replica may be started before its `federation.toml` lists it. It then listens at its address, for which its
/// center's approval may be waiting, and fetches the charter once that is adopted. Any other replica returns at once.
/// False if a signal has ended the wait.
bool await_own_charter(const std::filesystem::path& settings_file);

}  // namespace tieline::cli
