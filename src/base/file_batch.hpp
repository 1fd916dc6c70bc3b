#pragma once

#include <cstddef>
#include <deque>
#include <filesystem>
#include <future>
#include <set>
#include <string_view>

#include "base/files.hpp"

namespace tieline {

/// As write_file, for many files. Their syncs run side by side, and so share the disk's journal commits or a network's
/// round trips. No file counts as stored until `finish` has returned, and any call may throw for an earlier file.
class FileBatch {
 public:
  /// To read back is for a copy that will stand in for its original. It passes this machine's cache by.
  enum class Check { none, read_back };

  explicit FileBatch(FileMode mode = FileMode::everyone, Check check = Check::none) : mode_(mode), check_(check) {}

  /// The file is there when this returns.
  void write(const std::filesystem::path& path, std::string_view content);
  /// For a file that has this content already, but whose sync may have failed. It is not cut, even for a moment.
  void write_again(const std::filesystem::path& path, std::string_view content);
  /// More files may follow.
  void finish();

 private:
  struct Syncing {
    std::future<void> done;
    std::size_t bytes = 0;
  };

  void add(const std::filesystem::path& path, int flags, std::string_view content);
  void await_oldest();

  FileMode mode_;
  Check check_;
  std::deque<Syncing> syncing_;
  std::size_t syncing_bytes_ = 0;
  std::set<std::filesystem::path> folders_;
};

}  // namespace tieline
