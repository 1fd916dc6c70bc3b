#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ports.hpp"

namespace tieline::store {

struct Copied {
  std::uint64_t blobs = 0;
  std::vector<std::filesystem::path> left_out;  ///< Blob files that are damaged, or were being written.
};

// Both fill a new or empty folder, whose rows appear whole and synced, or not at all. `owner` names the replica: a
// replica's votes must never be restored as another's. Both throw InputError for a folder that will not do.

/// Copies a data folder, also while its replica runs.
Copied back_up(const std::filesystem::path& data, const std::filesystem::path& backup, std::string_view owner);
/// Makes the edits in the copy, before it appears.
Copied restore(const std::filesystem::path& backup, const std::filesystem::path& data, std::string_view owner,
               std::span<const Disk::Edit> edits);

}  // namespace tieline::store
