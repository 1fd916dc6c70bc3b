// What a new replica inherits of its siblings' settings. A file may be refused with an InputError and in no other way.

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "base/check.hpp"
#include "node/settings/shared_settings.hpp"
#include "targets.hpp"

namespace tieline {

void fuzz_settings(std::string_view input) {
  static const auto file = std::filesystem::temp_directory_path() / fmt::format("tieline-fuzz-{}.toml", getpid());
  std::ofstream(file, std::ios::binary) << input;
  try {
    const std::string shared = node::shared_settings_in(file);
    check(node::shared_by_most({shared, shared, ""}) == shared, "what most replicas have is inherited");
    check(!node::lower_limit(shared, shared), "no limit is lower than itself");
  } catch (const InputError& error) {
    check(*error.what() != '\0', "a refusal has a cause");
  }
  std::filesystem::remove(file);
}

}  // namespace tieline
