#include "node/files.hpp"

#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "store/file.hpp"

namespace tieline::node {

void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode) {
  const auto sync = [&](const std::filesystem::path& path) {
    if (!store::sync_path(path)) {
      throw std::system_error(errno, std::generic_category(), file.string());
    }
  };
  const std::filesystem::path draft = file.string() + ".new" + std::to_string(::getpid());
  write_file(draft, text, mode);
  sync(draft);
  std::filesystem::rename(draft, file);
  sync(std::filesystem::absolute(file).parent_path());  // Until then a power cut can undo the renaming.
}

}  // namespace tieline::node
