#pragma once

// The settings that speak for a whole center, though each replica has its own copy, such as the retention.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tieline::node {

/// Those of a replica's file, as TOML.
std::string shared_settings_in(const std::filesystem::path& file);
/// The same for a file's text, which has been found sound.
std::string shared_settings_of(const std::string& text);

/// For each setting, the value that over half of the replicas have. So one that is mistyped never gains a majority.
/// Throws InputError, naming the setting, if there is none.
std::string shared_by_most(const std::vector<std::string>& of_replicas);

/// The key of a limit by which `one` erases sooner than `other`, if there is any.
std::optional<std::string> lower_limit(const std::string& one, const std::string& other);

}  // namespace tieline::node
