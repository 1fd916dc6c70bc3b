#pragma once

#include <cstddef>
#include <filesystem>
#include <string_view>

#include "base/ports.hpp"
#include "store/disk/whole_copy.hpp"

namespace tieline::store {

// Both fill a new or empty folder, whose rows appear once every file is synced and read back, or never. `owner` names
// the replica: a replica's votes must never be restored as another's. Both throw InputError for a folder that will not
// do.

/// A backup's copy of the charter that it was given. The first one is in no record.
constexpr std::string_view charter_copy = "federation.toml";

/// `restore` leaves it in the data folder, and the replica removes it once it has served.
constexpr std::string_view restored_mark = "restored";

bool is_backup(const std::filesystem::path& folder);
void require_backup_of(const std::filesystem::path& backup, std::string_view owner);
/// Copies a data folder and its archive, also while their replica runs. Throws std::runtime_error, and leaves no
/// backup, if more than `allowed_incomplete` snapshots or models lack a blob.
Copied back_up(const Folders& folders, const std::filesystem::path& backup, std::string_view owner,
               const ReadLedger& read_ledger, std::size_t allowed_incomplete, std::string_view charter);
/// Blobs that the archive has stay there. What is left of a backup that
/// has been damaged is still worth having, so that is no failure.
///
/// It brings the center's data, and not what was true only of one machine or disk. `forget_machine` gives the changes
/// that take that out of the ledger's rows.
Copied restore(const std::filesystem::path& backup, const Folders& folders, std::string_view owner,
               const ReadLedger& read_ledger, const std::function<std::vector<Disk::Write>(Database&)>& forget_machine);
/// Whether the data folder has been restored, and no release has served from it since. `disk` has its rows.
bool is_just_restored(const std::filesystem::path& data, const Disk& disk);

}  // namespace tieline::store
