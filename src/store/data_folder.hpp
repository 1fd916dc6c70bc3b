#pragma once

#include <filesystem>
#include <memory>

#include "store/database.hpp"
#include "store/file.hpp"

namespace tieline::store {

/// Creates the folder if need be, and keeps other processes out while the result lives. Throws if it is in use, cannot
/// be written, or has an unknown format.
std::unique_ptr<File> claim_folder(const std::filesystem::path& folder);

/// The rows of a claimed folder, checked and synced. A damaged database is set aside, and replaced by an empty one.
std::unique_ptr<Database> open_rows(const std::filesystem::path& folder);

/// The rows of a data folder or a backup, to be read only. Its replica may be running. Throws InputError if it is no
/// such folder, or has an unknown format.
std::unique_ptr<Database> read_rows(const std::filesystem::path& folder);

}  // namespace tieline::store
