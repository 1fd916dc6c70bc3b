#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/ports.hpp"
#include "store/archive_reader.hpp"

namespace tieline::store {

/// Opens one replica's data folder, and creates it if need be. A damaged database is set aside, and the disk then has
/// no rows. Damage that is found later stops the process. Throws InputError if the path is no folder that this user may
/// write, or has an unknown format, and another std::runtime_error if it is in use, or the disk is full or fails.
///
/// A blob that the folder lacks is sought in `archive`, which must outlive the disk.
///
/// The disk has threads of its own. They call `post` to run each `done` on the protocol thread, until the disk's
/// destructor, which finishes the writes in hand, has returned.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& folder, std::function<void(Task)> post,
                                ArchiveReader* archive = nullptr, Duration patrol_interval = std::chrono::hours(24));

}  // namespace tieline::store
