#include "store/disk/file_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <map>
#include <utility>

#include "store/disk/file.hpp"
#include "store/disk/rest.hpp"

namespace tieline::store {
namespace {

/// Until it has looked, a replica passes for one of its center's copies.
constexpr Duration interval = std::chrono::milliseconds(100);

/// Any other error shows nothing.
bool has_gone(const std::filesystem::path& file, const struct stat& opened) {
  struct stat named{};
  if (::stat(file.c_str(), &named) != 0) {
    return errno == ENOENT || errno == ENOTDIR;
  }
  return named.st_dev != opened.st_dev || named.st_ino != opened.st_ino;
}

}  // namespace

FileWatch::FileWatch(const std::vector<std::filesystem::path>& files, Alarm alarm) {
  std::map<std::filesystem::path, struct stat> opened;
  for (const std::filesystem::path& file : files) {
    require(pins_.emplace_back(file, O_PATH).is_open(), file);
    require(::stat(file.c_str(), &opened[file]) == 0, file);
  }
  thread_ = std::jthread([opened = std::move(opened), alarm = std::move(alarm)](const std::stop_token& stop) {
    while (rest(stop, interval)) {
      for (const auto& [file, status] : opened) {
        if (has_gone(file, status)) {
          alarm(std::runtime_error(file.string() + " has been removed or replaced"));
        }
      }
    }
  });
}

}  // namespace tieline::store
