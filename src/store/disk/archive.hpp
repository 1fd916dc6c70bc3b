#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "store/disk/stored.hpp"

namespace tieline::store {

/// Names the replica whose archive a folder is. An archive without it is out of reach, like an empty mount point.
inline constexpr std::string_view archive_owner_file = "archive-of";

/// False for another replica's archive, which is no copy of this one's, and for one out of reach.
bool is_archive_of(const std::filesystem::path& archive, std::string_view owner);

struct Archived {
  std::uint64_t snapshots = 0;
  std::uint64_t blobs = 0;
  std::uint64_t bytes = 0;
};

/// Throws unless the ledger in `present` has all of the one in `archived`.
using RequireSameLedger = std::function<void(Database& archived, Database& present)>;

/// Moves the blobs of all that is older than the newest `keep` solutions to `archive`, also while the replica runs, and
/// points `folders.archive` there. A blob leaves the data folder only once its copy is synced and has been read back,
/// so the work may be cut short at any moment. The archive also gets the rows and the models, and so reads like a
/// backup. It keeps the records that the data folder lacks. Throws InputError for a folder that will not do.
Archived move_to_archive(const Folders& folders, const std::filesystem::path& archive, std::string_view owner,
                         std::uint64_t keep, const RequireSameLedger& require_same_ledger);

/// Points `folders.archive` there, before a restore. False, and nothing is done, if the replica has data or an archive.
bool name_archive(const Folders& folders, const std::filesystem::path& archive, std::string_view owner);
/// Gives an archive that has no rows yet what `move_to_archive` would, from a backup. The rows come last.
void fill_new_archive(const std::filesystem::path& backup, const std::filesystem::path& archive, std::string_view owner,
                      std::uint64_t keep);

}  // namespace tieline::store
