#include "node/files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tieline::node {

void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode) {
  const std::filesystem::path draft = file.string() + ".new" + std::to_string(::getpid());
  write_file(draft, text, mode);
  const int descriptor = ::open(draft.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 || ::fsync(descriptor) != 0 || ::close(descriptor) != 0) {
    throw std::system_error(errno, std::generic_category(), file.string());
  }
  std::filesystem::rename(draft, file);
}

}  // namespace tieline::node
