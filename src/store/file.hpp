#pragma once

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace tieline::store {

/// An open file or folder. A new file is readable by its owner only. After a failure, `errno` has the cause.
class File {
 public:
  File(const std::filesystem::path& path, int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  [[nodiscard]] std::optional<std::string> read() const;
  [[nodiscard]] bool write(std::string_view bytes) const;
  /// Takes room on the disk for this many bytes.
  [[nodiscard]] bool allocate(std::uintmax_t bytes) const;
  [[nodiscard]] bool sync() const;
  /// Syncs the whole file system that it is on.
  [[nodiscard]] bool sync_everything() const;
  /// Has the next read of what is synced come from the disk, and not from memory.
  [[nodiscard]] bool drop_cache() const;
  /// Reads it into the page cache, from its start to its end or the first error.
  void fill_cache() const;
  /// Fails if another open file has the lock.
  [[nodiscard]] bool lock() const;
  /// Fails if another open file has the lock, but not if that merely shares it.
  [[nodiscard]] bool share_lock() const;

 private:
  int descriptor_;
};

struct FileRead {
  std::string bytes;  ///< Empty after an error.
  int error = 0;

  [[nodiscard]] bool absent() const { return error == ENOENT || error == ENOTDIR; }
  /// The file may be there, and sound.
  [[nodiscard]] bool failed() const { return error != 0 && !absent(); }
};

FileRead read_whole(const std::filesystem::path& path);
/// Syncs a file's content, or a folder's entries.
[[nodiscard]] bool sync_path(const std::filesystem::path& path);
/// Creates a folder and those above it, so that they outlast a power cut.
void create_synced_folders(const std::filesystem::path& folder);
/// An absolute path without links or a last slash. The end of it need not exist.
std::filesystem::path resolved(const std::filesystem::path& path);
/// Throws the error in `errno`, unless the call on `path` has succeeded.
void require(bool succeeded, const std::filesystem::path& path);

}  // namespace tieline::store
