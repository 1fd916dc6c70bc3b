#include "store/disk/backup.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.hpp"
#include "base/files.hpp"
#include "store/disk/archive.hpp"
#include "store/disk/blob_files.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/destination.hpp"
#include "store/disk/file.hpp"
#include "store/inheritance.hpp"
#include "store/losses.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view owner_file = "backup-of";
/// Long enough for a replica to read a sibling's log, and to copy what it has missed.
constexpr Duration patience = std::chrono::seconds(10);

std::string accounted_row() {
  return full_key(Table::position, accounted_key);
}

void require_vacant(const fs::path& folder) {
  if (!is_vacant(folder)) {
    throw InputError(
        fmt::format("{} is not empty, and nothing is ever overwritten: move its content aside", folder.string()));
  }
}

void amend(const fs::path& copy, const std::function<std::vector<Disk::Write>(Database&)>& changes) {
  if (Database rows(copy / "rows.db", Database::Access::amend); !rows.commit(changes(rows))) {
    throw std::runtime_error("the rows of the copy cannot be written");
  }
  read_back_rows(copy);
}

/// A copy folds the archive into its own blobs. By this row, no limit erases them once it is restored.
Disk::Write late_note(SnapshotId last_archived) {
  const Record note = archived_up_to(last_archived);
  return {full_key(Table::late, note.name()), note.SerializeAsString()};
}

SnapshotId last_archived(Database& rows, const fs::path& archive) {
  SnapshotId last{parse_row<Record>(rows.get(late_note({}).key).value_or("")).note().version()};
  if (fs::is_symlink(archive)) {
    for_each_record(rows, [&](const Record& record) {
      std::error_code away;
      if (const auto seal = Digest::from_bytes(record.named_seal());
          seal && *snapshot_of(record) > last && fs::exists(blob_path(archive / "blobs", *seal), away)) {
        last = *snapshot_of(record);
      }
    });
  }
  return last;
}

/// How many solutions the data folder had when the backup was made. Release 0.9.0 did not say, so only the latest.
std::uint64_t count_unarchived(const fs::path& backup) {
  const std::unique_ptr<Database> rows = read_rows(backup);
  std::uint64_t count = 0;
  if (rows->get(late_note({}).key)) {
    const SnapshotId last = last_archived(*rows, {});
    for_each_record(*rows, [&](const Record& record) {
      count += !record.named_seal().empty() && snapshot_of(record) > last ? 1 : 0;
    });
  }
  return std::max<std::uint64_t>(count, 1);
}

/// `finish` is given the copy, before that has its name.
Copied copy_whole(const CopyPlan& plan, const fs::path& destination,
                  const std::function<void(const fs::path&, const Copied&)>& finish) {
  // A link to a folder on another disk must be followed, not replaced.
  const fs::path to = resolved(destination);
  // A folder that is there may be a mount point, which can be filled but not replaced.
  const bool in_place = fs::exists(to);
  if (in_place) {
    require_vacant(to);
  }
  require_outside(to, plan.from.data);
  create_synced_folders(to.parent_path());
  const std::unique_ptr<File> lock = in_place ? lock_folder(to) : nullptr;
  std::string draft = in_place ? (to / draft_name).string() : to.string() + ".unfinished-XXXXXX";
  if (in_place) {
    // Another process may have filled it before the lock was held.
    require_vacant(to);
    fs::remove_all(draft);
  }
  require(in_place ? mkdir(draft.c_str(), S_IRWXU) == 0 : mkdtemp(draft.data()) != nullptr, draft);
  try {
    Copied copied = copy_rows_and_blobs(plan, draft);
    finish(draft, copied);
    if (in_place) {
      // Without `format` it is no backup, and without rows it is an empty disk.
      move_up(draft, {"blobs", charter_copy, owner_file, restored_mark, "rows.db", "format"});
    } else {
      rename_synced(draft, to);
      sync_through(to / "format");
    }
    return copied;
  } catch (...) {
    fs::remove_all(draft);
    throw;
  }
}

}  // namespace

bool is_backup(const fs::path& folder) {
  return fs::exists(folder / owner_file);
}

Copied back_up(const Folders& folders, const fs::path& backup, std::string_view owner, const ReadLedger& read_ledger,
               std::size_t allowed_incomplete, std::string_view charter) {
  const CopyPlan plan{.from = folders, .read_ledger = read_ledger, .patience = patience};
  const auto is_archive_away = [&] {
    return fs::is_symlink(folders.archive) && !is_archive_of(folders.archive, owner);
  };
  const bool was_archive_away = is_archive_away();
  return copy_whole(plan, backup, [&](const fs::path& copy, const Copied& copied) {
    if (copied.incomplete.size() > allowed_incomplete) {
      throw std::runtime_error(fmt::format(
          "no backup was made, since {}. Back up a sibling, or this replica once it has copied them again and its "
          "archive, if any, is in reach. If no replica has them, pass --allow-incomplete {}",
          describe_incomplete(copied), copied.incomplete.size()));
    }
    // The rows do not know what has expired in an archive while that was away.
    if (allowed_incomplete == 0 && (was_archive_away || is_archive_away()) && has_expired_blobs(*read_rows(copy))) {
      throw std::runtime_error(fmt::format(
          "no backup was made, since this replica's archive is out of reach, and may have the only copy of files that "
          "have expired. Mount it; if it is lost, remove {}. To do without those files, pass --allow-incomplete 1",
          folders.archive.string()));
    }
    amend(copy, [&](Database& rows) { return std::vector{late_note(last_archived(rows, folders.archive))}; });
    FileBatch files = files_of_a_copy();
    files.write(copy / charter_copy, charter);
    files.write(copy / owner_file, owner);
    files.finish();
  });
}

void require_backup_of(const fs::path& backup, std::string_view owner) {
  if (!is_backup(backup)) {
    throw InputError(
        fmt::format("{} is not a folder that `tieline backup` made: it has no {}", backup.string(), owner_file));
  }
  if (const std::string stated = read_file(backup / owner_file); stated != owner) {
    throw InputError(stated.empty()
                         ? fmt::format("{} is empty", (backup / owner_file).string())
                         : fmt::format("{} is a backup of {}, and this is {}", backup.string(), stated, owner));
  }
}

Copied restore(const fs::path& backup, const Folders& folders, std::string_view owner, const ReadLedger& read_ledger,
               const std::function<std::vector<Disk::Write>(Database&)>& forget_machine) {
  require_backup_of(backup, owner);
  const CopyPlan plan{.from = {.data = backup},
                      .already_archived = is_archive_of(folders.archive, owner) ? folders.archive : fs::path(),
                      .read_ledger = read_ledger};
  if (!plan.already_archived.empty() && (!fs::exists(folders.data) || is_vacant(folders.data))) {
    fill_new_archive(backup, resolved(folders.archive), owner, count_unarchived(backup));
  }
  return copy_whole(plan, folders.data, [&](const fs::path& copy, const Copied&) {
    amend(copy, [&](Database& rows) {
      std::vector<Disk::Write> writes = forget_machine(rows);
      writes.push_back({full_key(Table::position, inheritance_key), std::nullopt});
      // A backup by release 0.9.0 or earlier does not say which of its solutions were archived, so any may have been.
      const auto head = parse_row<center::StoreHead>(rows.get(full_key(Table::head, "")).value_or(""));
      if (const Disk::Write all = late_note(SnapshotId{head.latest_published()}); !rows.get(all.key)) {
        writes.push_back(all);
      }
      return writes;
    });
    write_file(copy / restored_mark, read_rows(copy)->get(accounted_row()).value_or(""), FileMode::owner_only);
  });
}

// Release 0.7.0 does not remove the mark, so that holds the row as it was restored. Its bytes sort like its number.
bool is_just_restored(const fs::path& data, const Disk& disk) {
  std::error_code unreadable;
  if (!fs::exists(data / restored_mark, unreadable)) {
    return false;
  }
  const auto mark = read_whole(data / restored_mark);
  return mark.error != 0 || disk.get(accounted_row()).value_or("") <= mark.bytes;
}

}  // namespace tieline::store
