#pragma once

#include <filesystem>
#include <memory>

#include "store/database.hpp"
#include "store/file.hpp"

namespace tieline::store {

/// Keeps other processes out while the result lives. Throws if the folder is in use or cannot be written.
std::unique_ptr<File> lock_folder(const std::filesystem::path& folder);
/// Locks the folder for a replica, and creates it if need be. Also throws if it has an unknown format.
std::unique_ptr<File> claim_folder(const std::filesystem::path& folder);

struct OpenRows {
  std::unique_ptr<Database> database;
  /// False for a large database that was sound when it was last checked. Reading it all would hold up the start.
  bool verified = false;
};

/// The rows of a claimed folder, synced. A database that is found damaged is set aside, and replaced by an empty one.
OpenRows open_rows(const std::filesystem::path& folder);
/// Has the next `open_rows` check every row, however many there are. It works on a full disk too.
void suspect_rows(const std::filesystem::path& folder);

/// The rows of a data folder or a backup, to be read only. Its replica may be running. Throws InputError if it is no
/// such folder, or has an unknown format.
std::unique_ptr<Database> read_rows(const std::filesystem::path& folder);

}  // namespace tieline::store
