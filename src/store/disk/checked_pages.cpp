#include "store/disk/checked_pages.hpp"

#include <sqlite3.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::store {
namespace {

/// SQLite's default. It reads and writes pages whole, in the log too, where a short header goes before each.
constexpr int page_bytes = 4096;
constexpr int longest_header_bytes = 32;
constexpr std::uint32_t unknown = 0;

/// The hashes of one file's pages.
class Pages {
 public:
  [[nodiscard]] bool reads_back(sqlite3_int64 offset, const void* page) {
    const std::uint32_t found = hash_of(page);
    const std::lock_guard guard(mutex_);
    std::uint32_t& known = at(offset);
    known = known == unknown ? found : known;
    return known == found;
  }

  void note(sqlite3_int64 offset, const void* page) {
    const std::uint32_t written = hash_of(page);
    const std::lock_guard guard(mutex_);
    at(offset) = written;
  }

  /// Of the pages that these bytes may be part of.
  void forget(sqlite3_int64 offset, sqlite3_int64 bytes) {
    const std::lock_guard guard(mutex_);
    for (sqlite3_int64 each = std::max<sqlite3_int64>(offset - page_bytes, 0); each < offset + bytes + page_bytes;
         each += page_bytes) {
      at(each) = unknown;
    }
  }

  void cut(sqlite3_int64 bytes) {
    const std::lock_guard guard(mutex_);
    hashes_.resize(std::min<std::size_t>(hashes_.size(), bytes / page_bytes));
  }

 private:
  static std::uint32_t hash_of(const void* page) {
    return std::hash<std::string_view>()({static_cast<const char*>(page), page_bytes}) | 1U;
  }

  std::uint32_t& at(sqlite3_int64 offset) {
    const auto place = static_cast<std::size_t>(offset / page_bytes);
    hashes_.resize(std::max(hashes_.size(), place + 1));
    return hashes_[place];
  }

  std::mutex mutex_;
  std::vector<std::uint32_t> hashes_;
};

/// Null for a file that is not checked.
std::shared_ptr<Pages> pages_of(const char* name, bool begins_check) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<Pages>> open;
  const std::lock_guard guard(mutex);
  std::erase_if(open, [](const auto& file) { return file.second.expired(); });
  std::shared_ptr<Pages> pages = open[name].lock();
  if (!pages && begins_check) {
    open[name] = pages = std::make_shared<Pages>();
  }
  return pages;
}

/// A checked file is the system's own, with these methods in place of its.
struct CheckedMethods : sqlite3_io_methods {
  const sqlite3_io_methods* system = nullptr;
  std::shared_ptr<Pages> pages;
};

const CheckedMethods& methods_of(sqlite3_file* file) {
  return *static_cast<const CheckedMethods*>(file->pMethods);
}

int read_checked(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  const CheckedMethods& methods = methods_of(file);
  const int code = methods.system->xRead(file, bytes, size, offset);
  return code == SQLITE_OK && size == page_bytes && !methods.pages->reads_back(offset, bytes) ? SQLITE_CORRUPT : code;
}

int write_checked(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
  const CheckedMethods& methods = methods_of(file);
  const int code = methods.system->xWrite(file, bytes, size, offset);
  if (code == SQLITE_OK && size == page_bytes) {
    methods.pages->note(offset, bytes);
  } else if (size > longest_header_bytes) {
    methods.pages->forget(offset, size);
  }
  return code;
}

int truncate_checked(sqlite3_file* file, sqlite3_int64 size) {
  methods_of(file).pages->cut(size);
  return methods_of(file).system->xTruncate(file, size);
}

int close_checked(sqlite3_file* file) {
  const std::unique_ptr<const CheckedMethods> methods(&methods_of(file));
  file->pMethods = methods->system;
  return file->pMethods->xClose(file);
}

int open_checked(sqlite3_vfs* /*self*/, const char* name, sqlite3_file* file, int flags, int* granted) {
  sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
  const int code = system->xOpen(system, name, file, flags, granted);
  if (code != SQLITE_OK || name == nullptr || (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) {
    return code;
  }
  if (std::shared_ptr<Pages> pages = pages_of(name, sqlite3_uri_boolean(name, checks_pages, 0) != 0)) {
    auto methods = std::make_unique<CheckedMethods>(CheckedMethods{*file->pMethods, file->pMethods, std::move(pages)});
    methods->xRead = read_checked;
    methods->xWrite = write_checked;
    methods->xTruncate = truncate_checked;
    methods->xClose = close_checked;
    file->pMethods = methods.release();
  }
  return code;
}

}  // namespace

const char* checked_file_system() {
  static sqlite3_vfs checked;
  static std::once_flag once;
  std::call_once(once, [] {
    checked = *sqlite3_vfs_find(nullptr);
    checked.zName = "checked-pages";
    checked.xOpen = open_checked;
    sqlite3_vfs_register(&checked, 0);
  });
  return checked.zName;
}

}  // namespace tieline::store
