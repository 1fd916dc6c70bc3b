#include "cli/outage_names.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"

namespace tieline::cli {

Names names_in(const Json& area) {
  Names names;
  for (const Json& outage : area.at("contingencies")) {
    names.emplace(outage.at("key"), outage.at("id"));
  }
  return names;
}

std::string key_of(const std::string& outage, const Names& names) {
  if (const auto own = std::ranges::find(names, outage, &Names::value_type::second); own != names.end()) {
    return own->first;
  }
  if (outage.size() != 16 || !std::ranges::all_of(outage, absl::ascii_isxdigit)) {
    throw InputError(
        fmt::format("\"{}\" is neither one of this center's outages nor a key of 16 hexadecimal digits", outage));
  }
  return outage;
}

}  // namespace tieline::cli
