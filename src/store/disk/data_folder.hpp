#pragma once

#include <filesystem>
#include <memory>

#include "store/disk/database.hpp"
#include "store/disk/file.hpp"

namespace tieline::store {

/// Keeps other processes out while the result lives. Throws if the folder is in use or cannot be written.
std::unique_ptr<File> lock_folder(const std::filesystem::path& folder);
/// Whether a process, even a paused one, has locked the folder.
bool is_in_use(const std::filesystem::path& folder);
/// Locks the folder for a replica, and creates it if need be. Also throws if it has an unknown format.
std::unique_ptr<File> claim_folder(const std::filesystem::path& folder);

/// A check of all rows takes time by their number. A process that has just closed them in order leaves it to the scrub.
enum class RowsCheck { at_once, by_scrub };

/// The rows of a claimed folder, checked and synced. A database that fails its check twice is set aside, and replaced
/// by an empty one. Where only its log does, the rows go back to the last checkpoint. Throws if a read fails.
std::unique_ptr<Database> open_rows(const std::filesystem::path& folder, RowsCheck check = RowsCheck::at_once);
bool has_rows_set_aside(const std::filesystem::path& folder);

/// The rows of a data folder or a backup, to be read only. Its replica may be running. Throws InputError if it is no
/// such folder, or has an unknown format.
std::unique_ptr<Database> read_rows(const std::filesystem::path& folder);

/// False until a program that looks for blobs in an archive has started on the folder.
bool format_knows_archives(const std::filesystem::path& folder);

}  // namespace tieline::store
