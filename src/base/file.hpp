#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace tieline {

/// An open file or folder. After a failure, `errno` has the cause.
///
/// Every file's content is written through this, but for SQLite's and the logs. A `write` that succeeds shows nothing:
/// a disk may fail at the sync, and a network share as late as the close. Only `sync_and_close` says that it is stored.
class File {
 public:
  static constexpr mode_t owner_only = 0600;

  /// `mode` is for a new file.
  File(const std::filesystem::path& path, int flags, mode_t mode = owner_only);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  /// False for a folder, a pipe or a terminal.
  [[nodiscard]] bool is_regular() const;
  [[nodiscard]] bool set_mode(mode_t mode) const;
  [[nodiscard]] std::optional<std::string> read() const;
  [[nodiscard]] bool write(std::string_view bytes) const;
  /// Takes room on the disk for this many bytes.
  [[nodiscard]] bool allocate(std::uintmax_t bytes) const;
  [[nodiscard]] bool sync_and_close();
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

/// Syncs a file's content, or a folder's entries.
[[nodiscard]] bool sync_path(const std::filesystem::path& path);

// These outlast a power cut, or throw std::system_error.

/// Creates a folder and those above it.
void create_synced_folders(const std::filesystem::path& folder);
/// The content of `from` must be synced already.
void rename_synced(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace tieline
