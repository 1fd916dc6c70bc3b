#pragma once

#include <map>
#include <string>

#include "cli/json.hpp"

namespace tieline::cli {

/// This center's outages' names, by key.
using Names = std::map<std::string, std::string>;

Names names_in(const Json& area);
/// For people: the labels of what each takes, if those say more than its name.
Names titles_in(const Json& area);
/// `outage` is one of this center's names, the title of just one, or any center's key. Throws InputError.
std::string key_of(const std::string& outage, const Names& names, const Names& titles = {});

}  // namespace tieline::cli
