#include "node/replace_file.hpp"

#include <unistd.h>

#include "base/file.hpp"

namespace tieline::node {

void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode) {
  replace_files({{file, text, mode}});
}

void replace_files(std::initializer_list<Replacement> replacements) {
  const auto draft_of = [](const Replacement& each) {
    return each.file.string() + ".new" + std::to_string(::getpid());
  };
  try {
    for (const Replacement& each : replacements) {
      write_file(draft_of(each), each.text, each.mode);
    }
    for (const Replacement& each : replacements) {
      rename_synced(draft_of(each), each.file);
    }
  } catch (...) {
    for (std::error_code ignored; const Replacement& each : replacements) {
      std::filesystem::remove(draft_of(each), ignored);
    }
    throw;
  }
}

}  // namespace tieline::node
