#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>

#include "base/check.hpp"
#include "base/ports.hpp"
#include "store/disk/archive_reader.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/write_hold.hpp"

namespace tieline::store {

/// The open database has proved damaged, or a read of it has failed. A replica cannot go on without rows that it has
/// promised to keep, so this must end its run. It is called on any thread. If it is empty or returns, the process
/// aborts. If it is given, it is also called when somebody has removed the database or the blobs' folders.
using RowsFailed = std::function<void(const std::runtime_error&)>;

/// The path is no folder that this user may write, or has an unknown format.
class UnusableFolder : public InputError {
 public:
  using InputError::InputError;
};

constexpr Duration daily = std::chrono::hours(24);

/// Opens one replica's data folder, and creates it if need be. A damaged database is set aside, and the disk then has
/// no rows. For damage that is found later, see RowsFailed. Throws UnusableFolder, or another std::runtime_error if
/// it is in use or being removed, or the disk is full or fails.
///
/// A blob that the folder lacks is sought in `archive`, which must outlive the disk. So must the `hold`.
///
/// The disk has threads of its own. They call `post` to run each `done` on the protocol thread, until the disk's
/// destructor, which finishes the writes in hand, has returned.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& folder, std::function<void(Task)> post,
                                ArchiveReader* archive = nullptr, Duration database_scrub_interval = daily,
                                RowsFailed rows_failed = {}, WriteHold* hold = nullptr,
                                RowsCheck check = RowsCheck::at_once);

}  // namespace tieline::store
