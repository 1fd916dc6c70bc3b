#pragma once

// When `up` registers the model and outage list that lie in a center's folder.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cli/replica_client.hpp"

namespace tieline::cli {

/// What stands in for the note that an earlier release's `up` did not keep.
struct Listing {
  std::filesystem::path file;  ///< The folder's `nodes.json`, whose age tells a change.
  std::string version;         ///< What it lists for the center, if anything.
};

struct Loaded {
  std::string version;              ///< The one that stands for the files.
  std::optional<std::string> loss;  ///< Says so, if the center's newest model is gone and is not that of the files.
  std::optional<std::string> unwritten;  ///< Why the folder has no note of this call.
};

/// Registers the files if the center has no model, or if they have changed since the last call for this folder. A
/// restart must not: the center may have moved on, and a newer program may read the same files as another model, after
/// which every submission has to name its version. Nor does it put changed files back in force whose model the center
/// has replaced since that call. After a restore every model gets the rank again that it had, and that of the files is
/// registered if it was lost, unless the center has a later one.
Loaded load_folder_model(ReplicaClient& replica_client, const std::filesystem::path& center,
                         std::string_view center_key, const Listing& listed, const std::function<bool()>& keep_trying);

/// Whether `load_folder_model` can do without a Listing.
bool has_load_note(const std::filesystem::path& center);

/// So that `up` in that center's folder can restore the model's rank, or miss it. If these are that folder's files, it
/// need not register them again.
void note_registration(const std::filesystem::path& center, const std::filesystem::path& model,
                       const std::optional<std::filesystem::path>& outages, const std::string& version,
                       std::uint64_t rank);

}  // namespace tieline::cli
