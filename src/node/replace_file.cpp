#include "node/replace_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/file.hpp"

namespace tieline::node {
namespace {

/// A service could not read a private file of its own that root has replaced.
void keep_owner(const std::filesystem::path& file, const std::string& draft) {
  if (struct stat old{}; ::geteuid() == 0 && ::stat(file.c_str(), &old) == 0 && old.st_uid != 0 &&
                         ::lchown(draft.c_str(), old.st_uid, old.st_gid) != 0) {
    throw std::system_error(errno, std::generic_category(), draft);
  }
}

}  // namespace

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
      keep_owner(each.file, draft_of(each));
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
