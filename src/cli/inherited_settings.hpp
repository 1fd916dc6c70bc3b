#pragma once

// The operator's copy of a replica's settings may be older than those that it runs with.

#include <cstdint>
#include <filesystem>
#include <string>

namespace tieline::cli {

/// What replica `index` takes over from most of its siblings: from those that run, and else from their files here.
/// Throws InputError if they differ too much to tell.
std::string inherited_settings(const std::filesystem::path& center, std::uint32_t index);

/// Throws InputError if this folder's copy has a retention that would erase what most of the running siblings keep.
void require_present_retention(const std::filesystem::path& center, std::uint32_t index);

}  // namespace tieline::cli
