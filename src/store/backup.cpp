#include "store/backup.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.hpp"
#include "base/files.hpp"
#include "store/blob_files.hpp"
#include "store/data_folder.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view owner_file = "backup-of";
constexpr std::string_view inner_draft = "unfinished-copy";

Copied copy_blobs(const fs::path& from, const fs::path& to) {
  Copied copied;
  fs::create_directory(to, to.parent_path());
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(from)) {
    const fs::path target = to / entry.path().lexically_relative(from);
    if (entry.is_directory()) {
      fs::create_directory(target);
      continue;
    }
    const std::string packed = File(entry.path(), O_RDONLY).read().value_or("");
    if (const auto blob = unpack_blob(packed); blob && blob->digest.hex() == target.filename()) {
      write_file(target, packed, FileMode::owner_only);
      ++copied.blobs;
    } else if (fs::exists(entry.path())) {
      copied.left_out.push_back(entry.path());
    }
  }
  return copied;
}

/// The rows go first, as of one moment, so each blob that they name is either copied or has been erased since.
Copied copy_data(const fs::path& from, const fs::path& to) {
  const std::unique_ptr<Database> rows = read_rows(from);
  rows->copy_to(to / "rows.db");
  fs::permissions(to / "rows.db", fs::perms::owner_read | fs::perms::owner_write);
  Database(to / "rows.db", Database::Access::read).verify();
  fs::copy_file(from / "format", to / "format");
  return copy_blobs(from / "blobs", to / "blobs");
}

void edit_rows(const fs::path& file, std::span<const Disk::Edit> edits) {
  Database rows(file);
  for (const auto& [key, change] : edits) {
    if (const auto value = rows.get(key); value && !rows.commit({{{key, change(*value)}}})) {
      throw std::runtime_error(fmt::format("cannot write {}", file.string()));
    }
  }
}

/// A fresh file system has a lost+found, and a copy that was killed leaves its lock and its draft.
bool is_vacant(const fs::path& folder) {
  return fs::is_directory(folder) && std::ranges::all_of(fs::directory_iterator(folder), [](const fs::path& entry) {
           return entry.filename() == "lost+found" || entry.filename() == "lock" || entry.filename() == inner_draft;
         });
}

/// Each step is synced before the next. Without `format` it is no backup, and without rows it is an empty disk.
void move_up(const fs::path& draft) {
  const fs::path folder = draft.parent_path();
  for (const std::string_view name :
       std::initializer_list<std::string_view>{"blobs", owner_file, "rows.db", "format"}) {
    if (fs::exists(draft / name)) {
      fs::rename(draft / name, folder / name);
      require(sync_path(folder), folder);
    }
  }
  fs::remove_all(draft);
}

/// `finish` is given the copy, before that has its name.
Copied copy_whole(const fs::path& from, const fs::path& destination,
                  const std::function<void(const fs::path&)>& finish) {
  // A link to a folder on another disk must be followed, not replaced.
  const fs::path to = (fs::weakly_canonical(fs::absolute(destination)) / "").parent_path();
  // A folder that is there may be a mount point, which can be filled but not replaced.
  const bool in_place = fs::exists(to);
  if (in_place && !is_vacant(to)) {
    throw InputError(
        fmt::format("{} is not empty, and nothing is ever overwritten: move its content aside", to.string()));
  }
  if (*to.lexically_relative(fs::weakly_canonical(fs::absolute(from))).begin() != "..") {
    throw InputError(fmt::format("{} lies inside {}", to.string(), from.string()));
  }
  create_synced_folders(to.parent_path());
  const std::unique_ptr<File> lock = in_place ? lock_folder(to) : nullptr;
  std::string draft = in_place ? (to / inner_draft).string() : to.string() + ".unfinished-XXXXXX";
  if (in_place) {
    fs::remove_all(draft);
  }
  require(in_place ? mkdir(draft.c_str(), S_IRWXU) == 0 : mkdtemp(draft.data()) != nullptr, draft);
  try {
    Copied copied = copy_data(from, draft);
    finish(draft);
    // A sync for each of many small blobs would take minutes.
    require(File(draft, O_RDONLY).sync_everything(), draft);
    if (in_place) {
      move_up(draft);
    } else {
      fs::rename(draft, to);
      require(sync_path(to.parent_path()), to);
    }
    return copied;
  } catch (...) {
    fs::remove_all(draft);
    throw;
  }
}

}  // namespace

Copied back_up(const fs::path& data, const fs::path& backup, std::string_view owner) {
  return copy_whole(data, backup,
                    [&](const fs::path& copy) { write_file(copy / owner_file, owner, FileMode::owner_only); });
}

Copied restore(const fs::path& backup, const fs::path& data, std::string_view owner,
               std::span<const Disk::Edit> edits) {
  if (!fs::exists(backup / owner_file)) {
    throw InputError(fmt::format("{} is not a folder that `tieline backup` made", backup.string()));
  }
  if (const std::string stated = read_file(backup / owner_file); stated != owner) {
    throw InputError(fmt::format("{} is a backup of {}, and this is {}", backup.string(), stated, owner));
  }
  return copy_whole(backup, data, [&](const fs::path& copy) { edit_rows(copy / "rows.db", edits); });
}

}  // namespace tieline::store
