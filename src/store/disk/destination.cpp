#include "store/disk/destination.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/file_batch.hpp"
#include "store/disk/file.hpp"

namespace tieline::store {

namespace fs = std::filesystem;

bool is_vacant(const fs::path& folder) {
  return fs::is_directory(folder) && std::ranges::all_of(fs::directory_iterator(folder), [](const fs::path& entry) {
           return entry.filename() == "lost+found" || entry.filename() == "lock" || entry.filename() == draft_name;
         });
}

void require_outside(const fs::path& destination, const fs::path& source) {
  if (*resolved(destination).lexically_relative(resolved(source)).begin() != "..") {
    throw InputError(fmt::format("{} lies inside {}", destination.string(), source.string()));
  }
}

void move_up(const fs::path& draft, std::initializer_list<std::string_view> names) {
  const fs::path folder = draft.parent_path();
  for (const std::string_view name : names) {
    if (fs::exists(draft / name)) {
      rename_synced(draft / name, folder / name);
    }
  }
  fs::remove_all(draft);
  sync_through(folder / "format");
}

void sync_through(const fs::path& file) {
  FileBatch files(FileMode::owner_only);
  files.write_again(file, read_file(file));
  files.finish();
}

}  // namespace tieline::store
