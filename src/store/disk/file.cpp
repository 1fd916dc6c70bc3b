#include "store/disk/file.hpp"

#include <fcntl.h>

#include <cerrno>
#include <system_error>

namespace tieline::store {

FileRead read_whole(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  std::optional<std::string> bytes = file.read();
  return bytes ? FileRead{std::move(*bytes)} : FileRead{.error = errno};
}

std::filesystem::path resolved(const std::filesystem::path& path) {
  return (std::filesystem::weakly_canonical(std::filesystem::absolute(path)) / "").parent_path();
}

void require(bool succeeded, const std::filesystem::path& path) {
  if (!succeeded) {
    throw std::system_error(errno, std::generic_category(), path);
  }
}

}  // namespace tieline::store
