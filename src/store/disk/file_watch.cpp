#include "store/disk/file_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <ctime>
#include <map>
#include <tuple>
#include <utility>

#include "store/disk/file.hpp"
#include "store/disk/rest.hpp"

namespace tieline::store {
namespace {

/// Until it has looked, a replica passes for one of its center's copies.
constexpr Duration interval = std::chrono::milliseconds(100);
/// A removal changes the time of its folder, so most passes look only at those. Some look at every file all the same,
/// since a mount changes no time, and some file systems keep whole seconds.
constexpr int passes_between_full_looks = 10;

/// Any other error shows nothing.
bool has_gone(const std::filesystem::path& file, const struct stat& opened) {
  struct stat named{};
  if (::stat(file.c_str(), &named) != 0) {
    return errno == ENOENT || errno == ENOTDIR;
  }
  return named.st_dev != opened.st_dev || named.st_ino != opened.st_ino;
}

using Version = std::tuple<dev_t, ino_t, std::time_t, long>;

/// Whether any differs from the version that `folders` had for it.
bool note_versions(std::map<std::filesystem::path, Version>& folders) {
  bool differs = false;
  for (auto& [folder, last] : folders) {
    struct stat status{};
    const bool fails = ::stat(folder.c_str(), &status) != 0;
    const Version now{status.st_dev, status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    differs = std::exchange(last, now) != now || fails || differs;
  }
  return differs;
}

}  // namespace

FileWatch::FileWatch(const std::vector<std::filesystem::path>& files, Alarm alarm) {
  std::map<std::filesystem::path, struct stat> opened;
  std::map<std::filesystem::path, Version> folders;
  for (const std::filesystem::path& file : files) {
    require(pins_.emplace_back(file, O_PATH).is_open(), file);
    require(::stat(file.c_str(), &opened[file]) == 0, file);
    folders.try_emplace(file.parent_path());
  }
  thread_ = std::jthread([opened = std::move(opened), folders = std::move(folders),
                          alarm = std::move(alarm)](const std::stop_token& stop) mutable {
    for (std::uint64_t pass = 0; rest(stop, interval); ++pass) {
      if (!note_versions(folders) && pass % passes_between_full_looks != 0) {
        continue;
      }
      for (const auto& [file, status] : opened) {
        if (has_gone(file, status)) {
          alarm(std::runtime_error(file.string() + " has been removed or replaced"));
        }
      }
    }
  });
}

}  // namespace tieline::store
