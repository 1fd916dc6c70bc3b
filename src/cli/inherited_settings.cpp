#include "cli/inherited_settings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "cli/present_charter.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/shared_settings.hpp"

namespace tieline::cli {

std::string inherited_settings(const std::filesystem::path& center, std::uint32_t index) {
  const std::map<std::uint32_t, std::string> running = running_settings(center, index);
  std::vector<std::string> of_siblings;
  for (std::uint32_t sibling = 0; sibling < index; ++sibling) {
    if (running.contains(sibling)) {
      of_siblings.push_back(running.at(sibling));
    } else if (exists(node::replica_file(center, sibling))) {
      of_siblings.push_back(node::shared_settings_in(node::replica_file(center, sibling)));
    }
  }
  return node::shared_by_most(of_siblings);
}

void require_present_retention(const std::filesystem::path& center, std::uint32_t index) {
  const std::filesystem::path file = node::replica_file(center, index);
  const std::map<std::uint32_t, std::string> running = running_settings(center, index);
  std::vector<std::string> limits;
  for (const auto& [sibling, settings] : running) {
    if (std::optional<std::string> limit = node::lower_limit(node::shared_settings_in(file), settings)) {
      limits.push_back(std::move(*limit));
    }
  }
  if (2 * limits.size() > running.size()) {
    throw InputError(
        fmt::format("{} has a lower retention.{} than its siblings run with, so it may be out of date. "
                    "Give it theirs; to lower a limit, change it on the machines",
                    file.string(), limits.front()));
  }
}

}  // namespace tieline::cli
