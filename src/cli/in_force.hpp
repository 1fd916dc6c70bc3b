#pragma once

// Only an operator's start reads a replica's settings. The environment carries them through every restart that nobody
// chose, since those may come to all of a center's replicas at one moment. The next release must read what this writes.

#include <filesystem>
#include <optional>
#include <string>

#include "node/identity/tokens.hpp"
#include "node/settings/config.hpp"

namespace tieline::cli {

/// Nothing if an operator has just started this process.
std::optional<node::SettingsText> settings_in_force(const std::filesystem::path& file);
/// Where the data folder's links led when the last run in this process began.
std::optional<std::filesystem::path> data_dir_in_force();
/// Before there is a second thread.
void put_in_force(const node::SettingsText& settings, const std::filesystem::path& data_dir);

/// As NAME=VALUE, since the tokens change while threads run.
std::string tokens_variable(const node::Tokens& tokens);
/// See Tokens::digests.
std::string take_tokens_from_environment();

}  // namespace tieline::cli
