#pragma once

#include <cerrno>
#include <filesystem>
#include <string>

#include "base/file.hpp"

namespace tieline::store {

struct FileRead {
  std::string bytes;  ///< Empty after an error.
  int error = 0;

  [[nodiscard]] bool absent() const { return error == ENOENT || error == ENOTDIR; }
  /// The file may be there, and sound.
  [[nodiscard]] bool failed() const { return error != 0 && !absent(); }
};

FileRead read_whole(const std::filesystem::path& path);
/// An absolute path without links or a last slash. The end of it need not exist.
std::filesystem::path resolved(const std::filesystem::path& path);
/// Throws the error in `errno`, unless the call on `path` has succeeded.
void require(bool succeeded, const std::filesystem::path& path);

}  // namespace tieline::store
