#pragma once

// What a replica has stored, as another process reads it. The replica may be running, and nothing is changed.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/file_batch.hpp"
#include "store/disk/database.hpp"
#include "store/record.hpp"

namespace tieline::store {

struct Folders {
  std::filesystem::path data;
  /// A link to the replica's archive. It need not exist.
  std::filesystem::path archive;
};

/// The file of a blob in a data folder, a backup or an archive, still compressed. Nothing unless it is sound.
std::optional<std::string> read_packed(const std::filesystem::path& folder, const Digest& digest);
/// From the data folder, or else the archive. Blobs move only in that direction, so none is missed on its way.
std::optional<std::string> read_packed(const Folders& folders, const Digest& digest);

/// Writes the files of a backup, a restoring or an archive.
FileBatch files_of_a_copy();
/// Writes the rows of the folder `from`, as of one moment, over any in `to`, and reads that copy back.
std::unique_ptr<Database> copy_rows(const std::filesystem::path& from, const std::filesystem::path& to);
/// Syncs the rows of a copy, which must be closed, and opens them once the disk has given them back sound.
std::unique_ptr<Database> read_back_rows(const std::filesystem::path& folder);
/// Their confirmed content replaces the record's.
void add_facts(Record& record, const Record& facts);
/// An empty record, if there is none.
Record read_record(Database& rows, const std::string& name);
center::BlobState read_blob_state(Database& rows, const Digest& digest);
/// The models first, and then the snapshots from the highest ID down.
void for_each_record(Database& rows, const std::function<void(const Record&)>& visit);
/// Those that have expired in an archive, and that no record needs.
std::vector<Digest> spared_blobs(Database& rows);
/// Whether any has expired and is not spared. An archive may have such a file.
bool has_expired_blobs(Database& rows);

}  // namespace tieline::store
