#include "store/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <regex>
#include <system_error>

#include "base/check.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view format_version = "2";
/// Its blobs are read as they are. The number rises so that its programs refuse the new ones by name.
constexpr std::string_view earlier_format_version = "1";
/// Present from a check of the whole database until there is cause for doubt.
constexpr std::string_view sound_mark = "rows.sound";
/// About a second's reading from a cold disk, and four days of snapshots.
constexpr std::uintmax_t most_verified_bytes = 64 << 20;

/// Empty for a file that names no version, being new or damaged. The rows and blobs have checks of their own.
std::string format_in(const fs::path& path) {
  const std::string text = File(path, O_RDONLY).read().value_or("").substr(0, 100);
  std::smatch match;
  const bool named = std::regex_search(text, match, std::regex("^tieline-store ([0-9]+)"));
  if (named && match.str(1) != format_version && match.str(1) != earlier_format_version) {
    throw InputError(
        fmt::format("it has storage format {}, and this program reads up to {}", match.str(1), format_version));
  }
  return named ? match.str(1) : "";
}

void settle_format(const fs::path& path) {
  if (const std::string format = format_in(path); format != format_version) {
    // Writing over the earlier number needs no room on a full disk.
    const File file(path, O_WRONLY | O_CREAT | (format.empty() ? O_TRUNC : 0));
    require(file.write(fmt::format("tieline-store {}\n", format_version)) && file.sync(), path);
  }
}

OpenRows open_checked(const fs::path& folder) {
  const fs::path file = folder / "rows.db";
  const fs::path log = folder / "rows.db-wal";
  // SQLite gives its other files the permissions of this one.
  require(File(file, O_RDWR | O_CREAT).is_open(), file);
  // A killed process may have left a commit in the log unsynced, and it reads like any other.
  require(!fs::exists(log) || sync_path(log), log);
  auto database = std::make_unique<Database>(file);
  const bool verifying = fs::file_size(file) <= most_verified_bytes || !fs::exists(folder / sound_mark);
  if (verifying) {
    database->verify();
    const File mark(folder / sound_mark, O_WRONLY | O_CREAT);
  }
  // After a sync that failed, Linux takes the log's pages for written. This writes them anew, unless a backup is
  // reading.
  database->checkpoint();
  return {std::move(database), verifying};
}

}  // namespace

std::unique_ptr<File> lock_folder(const fs::path& folder) {
  auto lock = std::make_unique<File>(folder / "lock", O_RDWR | O_CREAT);
  require(lock->is_open(), folder / "lock");
  if (!lock->lock()) {
    throw std::runtime_error("another process is using it");
  }
  return lock;
}

std::unique_ptr<File> claim_folder(const fs::path& folder) {
  create_synced_folders(folder);
  auto lock = lock_folder(folder);
  settle_format(folder / "format");
  fs::permissions(folder, fs::perms::owner_all);
  fs::create_directory(folder / "damaged", folder);
  return lock;
}

OpenRows open_rows(const fs::path& folder) {
  try {
    return open_checked(folder);
  } catch (const Damaged& damage) {
    spdlog::error("{} is damaged ({}), and is set aside in {}; this replica starts empty and copies from its siblings",
                  (folder / "rows.db").string(), damage.what(), (folder / "damaged").string());
  }
  // The log goes first: it must never meet a new database.
  for (const char* name : {"rows.db-shm", "rows.db-wal", "rows.db"}) {
    if (fs::exists(folder / name)) {
      fs::rename(folder / name, folder / "damaged" / name);
    }
  }
  return open_checked(folder);
}

void suspect_rows(const fs::path& folder) {
  std::error_code ignored;
  fs::remove(folder / sound_mark, ignored);
}

std::unique_ptr<Database> read_rows(const fs::path& folder) {
  try {
    if (format_in(folder / "format").empty()) {
      throw InputError("it is missing or unreadable, or no replica has used it");
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("cannot read the data folder {}: {}", folder.string(), error.what()));
  }
  try {
    return std::make_unique<Database>(folder / "rows.db", Database::Access::read);
  } catch (const std::system_error&) {
    // A full disk must still be read, to be archived.
    return std::make_unique<Database>(folder / "rows.db", Database::Access::read_without_room);
  }
}

}  // namespace tieline::store
