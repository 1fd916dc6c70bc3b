#include "cli/outage_names.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/check.hpp"

namespace tieline::cli {

Names names_in(const Json& area) {
  Names names;
  for (const Json& outage : area.at("contingencies")) {
    names.emplace(outage.at("key"), outage.at("id"));
  }
  return names;
}

Names titles_in(const Json& area) {
  Names titles;
  for (const Json& outage : area.at("contingencies")) {
    titles.emplace(outage.at("key"), outage.value("title", outage.at("id")));
  }
  return titles;
}

std::string key_of(const std::string& outage, const Names& names, const Names& titles) {
  if (const auto own = std::ranges::find(names, outage, &Names::value_type::second); own != names.end()) {
    return own->first;
  }
  std::vector<std::string> keys;
  std::vector<std::string> namesakes;
  for (const auto& [key, title] : titles) {
    if (title == outage) {
      keys.push_back(key);
      namesakes.push_back(names.at(key));
    }
  }
  if (keys.size() == 1) {
    return keys.front();
  }
  if (!keys.empty()) {
    throw InputError(fmt::format("\"{}\" is the title of several outages: {}", outage, fmt::join(namesakes, ", ")));
  }
  if (outage.size() != 16 || !std::ranges::all_of(outage, absl::ascii_isxdigit)) {
    throw InputError(
        fmt::format("\"{}\" is neither one of this center's outages nor a key of 16 hexadecimal digits", outage));
  }
  return outage;
}

}  // namespace tieline::cli
