#pragma once

#include <map>
#include <string>

#include "cli/json.hpp"

namespace tieline::cli {

/// This center's outages' names, by key.
using Names = std::map<std::string, std::string>;

Names names_in(const Json& area);
/// `outage` is one of this center's names, or any center's key. Throws InputError.
std::string key_of(const std::string& outage, const Names& names);

}  // namespace tieline::cli
