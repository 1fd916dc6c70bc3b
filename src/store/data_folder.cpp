#include "store/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "base/check.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view format_version = "1";

/// False for a file that names no version, being new or damaged. The rows and blobs have checks of their own.
bool has_format(const fs::path& path) {
  const std::string text = File(path, O_RDONLY).read().value_or("").substr(0, 100);
  std::smatch match;
  const bool named = std::regex_search(text, match, std::regex("^tieline-store ([0-9]+)"));
  if (named && match.str(1) != format_version) {
    throw InputError(
        fmt::format("it has storage format {}, and this program reads format {}", match.str(1), format_version));
  }
  return named;
}

void settle_format(const fs::path& path) {
  if (!has_format(path)) {
    const File file(path, O_WRONLY | O_CREAT | O_TRUNC);
    require(file.write(fmt::format("tieline-store {}\n", format_version)) && file.sync(), path);
  }
}

std::unique_ptr<Database> open_checked(const fs::path& file) {
  // SQLite gives its other files the permissions of this one.
  require(File(file, O_RDWR | O_CREAT).is_open(), file);
  auto database = std::make_unique<Database>(file);
  database->verify();
  // A killed process may have left a commit in the log unsynced, and it reads like any other.
  database->checkpoint();
  return database;
}

}  // namespace

std::unique_ptr<File> claim_folder(const fs::path& folder) {
  create_synced_folders(folder);
  auto lock = std::make_unique<File>(folder / "lock", O_RDWR | O_CREAT);
  require(lock->is_open(), folder / "lock");
  if (!lock->lock()) {
    throw std::runtime_error("another process is using it");
  }
  settle_format(folder / "format");
  fs::permissions(folder, fs::perms::owner_all);
  fs::create_directory(folder / "damaged", folder);
  return lock;
}

std::unique_ptr<Database> open_rows(const fs::path& folder) {
  try {
    return open_checked(folder / "rows.db");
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
  return open_checked(folder / "rows.db");
}

std::unique_ptr<Database> read_rows(const fs::path& folder) {
  try {
    if (!has_format(folder / "format")) {
      throw InputError("it is missing or unreadable, or no replica has used it");
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("cannot read the data folder {}: {}", folder.string(), error.what()));
  }
  return std::make_unique<Database>(folder / "rows.db", Database::Access::read);
}

}  // namespace tieline::store
