#include "cli/ownership.hpp"

#include <fmt/format.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/check.hpp"

namespace tieline::cli {

void require_owner(const std::filesystem::path& path) {
  if (struct stat found{}; stat(path.c_str(), &found) == 0 && found.st_uid != geteuid()) {
    const passwd* owner = getpwuid(found.st_uid);
    throw InputError(fmt::format("{0} belongs to {1}, who could not read what this would write; use sudo -u '{1}'",
                                 path.string(), owner != nullptr ? owner->pw_name : fmt::format("#{}", found.st_uid)));
  }
}

}  // namespace tieline::cli
