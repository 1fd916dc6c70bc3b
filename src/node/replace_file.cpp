#include "node/replace_file.hpp"

#include <unistd.h>

#include "store/file.hpp"

namespace tieline::node {

void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode) {
  const std::filesystem::path draft = file.string() + ".new" + std::to_string(::getpid());
  try {
    write_file(draft, text, mode);
    store::require(store::sync_path(draft), file);
    std::filesystem::rename(draft, file);
  } catch (...) {
    std::error_code ignored;
    std::filesystem::remove(draft, ignored);
    throw;
  }
  // Until this, a power cut can undo the renaming.
  store::require(store::sync_path(std::filesystem::absolute(file).parent_path()), file);
}

}  // namespace tieline::node
