#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <stdexcept>
#include <thread>
#include <vector>

#include "store/disk/file.hpp"

namespace tieline::store {

/// Looks, on a thread of its own, that files and folders keep their names. Writes to an open file that has been
/// removed still succeed, and are lost.
class FileWatch {
 public:
  /// Is called on the watch's thread.
  using Alarm = std::function<void(const std::runtime_error&)>;

  FileWatch(const std::vector<std::filesystem::path>& files, Alarm alarm);

 private:
  /// Some file systems keep an inode's number only while it is in use. Closing these releases none of SQLite's locks.
  std::list<File> pins_;
  std::jthread thread_;
};

}  // namespace tieline::store
