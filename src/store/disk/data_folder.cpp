#include "store/disk/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <regex>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/check.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view format_version = "3";
/// Their rows and blobs are read as they are. The number rises so that their programs refuse the new ones by name.
constexpr std::array<std::string_view, 2> earlier_format_versions = {"1", "2"};

/// Empty for a file that names no version, being new or damaged. The rows and blobs have checks of their own.
std::string format_in(const fs::path& path) {
  const FileRead read = read_whole(path);
  if (read.failed()) {
    throw std::system_error(read.error, std::generic_category(), path);
  }
  const std::string text = read.bytes.substr(0, 100);
  std::smatch match;
  const bool named = std::regex_search(text, match, std::regex("^tieline-store ([0-9]+)"));
  if (named && match.str(1) != format_version && std::ranges::count(earlier_format_versions, match.str(1)) == 0) {
    throw InputError(
        fmt::format("it has storage format {}, and this program reads up to {}", match.str(1), format_version));
  }
  return named ? match.str(1) : "";
}

void settle_format(const fs::path& path) {
  if (const std::string format = format_in(path); format != format_version) {
    // Writing over the earlier number needs no room on a full disk.
    File file(path, O_WRONLY | O_CREAT | (format.empty() ? O_TRUNC : 0));
    require(file.write(fmt::format("tieline-store {}\n", format_version)) && file.sync_and_close(), path);
  }
}

std::unique_ptr<Database> open_checked(const fs::path& folder, RowsCheck check = RowsCheck::at_once) {
  const fs::path file = folder / "rows.db";
  const fs::path log = folder / "rows.db-wal";
  // SQLite gives its other files the permissions of this one.
  require(File(file, O_RDWR | O_CREAT).is_open(), file);
  // A killed process may have left a commit in the log unsynced, and it reads like any other.
  require(!fs::exists(log) || sync_path(log), log);
  if (check == RowsCheck::by_scrub) {
    return std::make_unique<Database>(file);
  }
  // The check takes the pages in the order of their keys, which from a cold disk is several times slower.
  File(file, O_RDONLY).fill_cache();
  auto database = std::make_unique<Database>(file);
  database->verify();
  return database;
}

/// Null if the rows fail their check.
std::unique_ptr<Database> open_if_sound(const fs::path& folder, RowsCheck check = RowsCheck::at_once) {
  try {
    return open_checked(folder, check);
  } catch (const Damaged& damage) {
    spdlog::error("{} is damaged ({})", (folder / "rows.db").string(), damage.what());
    return nullptr;
  }
}

/// What was set aside earlier may be all that is left of something, so it keeps its place.
void set_aside(const fs::path& folder, const std::string& name) {
  fs::path target = folder / "damaged" / name;
  for (int count = 2; fs::exists(target); ++count) {
    target.replace_filename(fmt::format("{}.{}", name, count));
  }
  if (fs::exists(folder / name)) {
    rename_synced(folder / name, target);
    spdlog::error("{} is set aside as {}; this replica copies what it lacks from its siblings", name, target.string());
  }
}

void discard_log(const fs::path& folder) {
  fs::remove(folder / "rows.db-shm");
  fs::remove(folder / "rows.db-wal");
}

std::unique_ptr<Database> recover_rows(const fs::path& folder) {
  // Wrong bytes may have come from the way to the disk, and not from the disk.
  for (const char* name : {"rows.db", "rows.db-wal"}) {
    std::ignore = File(folder / name, O_RDONLY).drop_cache();
  }
  if (auto database = open_if_sound(folder)) {
    return database;
  }
  // The log goes first: it must never meet a new database.
  if (fs::exists(folder / "rows.db-wal") && !fs::is_empty(folder / "rows.db-wal")) {
    set_aside(folder, "rows.db-wal");
    discard_log(folder);
    // Without a tally, a checkpoint that was cut short could pass for a whole one.
    if (auto database = open_if_sound(folder); database && database->has_tally()) {
      return database;
    }
  }
  discard_log(folder);
  set_aside(folder, "rows.db");
  return open_checked(folder);
}

}  // namespace

std::unique_ptr<File> lock_folder(const fs::path& folder) {
  auto lock = std::make_unique<File>(folder / "lock", O_RDWR | O_CREAT);
  require(lock->is_open(), folder / "lock");
  // `is_in_use` holds it for a moment.
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
  while (!lock->lock()) {
    if (std::chrono::steady_clock::now() > give_up) {
      throw std::runtime_error("another process is using it");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return lock;
}

bool is_in_use(const fs::path& folder) {
  const File lock(folder / "lock", O_RDONLY);
  return lock.is_open() && !lock.share_lock();
}

std::unique_ptr<File> claim_folder(const fs::path& folder) {
  create_synced_folders(folder);
  auto lock = lock_folder(folder);
  settle_format(folder / "format");
  fs::permissions(folder, fs::perms::owner_all);
  fs::create_directory(folder / "damaged", folder);
  return lock;
}

std::unique_ptr<Database> open_rows(const fs::path& folder, RowsCheck check) {
  std::unique_ptr<Database> database = open_if_sound(folder, check);
  if (!database) {
    database = recover_rows(folder);
  }
  // After a sync that failed, Linux takes the log's pages for written. This writes them anew, unless a backup is
  // reading.
  database->checkpoint();
  database->keep_tally();
  return database;
}

bool has_rows_set_aside(const fs::path& folder) {
  std::error_code failure;
  return fs::exists(folder / "damaged/rows.db", failure) || failure;
}

bool format_knows_archives(const fs::path& folder) {
  return format_in(folder / "format") > earlier_format_versions.front();
}

std::unique_ptr<Database> read_rows(const fs::path& folder) {
  try {
    if (format_in(folder / "format").empty()) {
      throw InputError("it is missing or unreadable, or no replica has used it");
    }
  } catch (const std::runtime_error& error) {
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
