#pragma once

#include <nlohmann/json.hpp>

namespace tieline::cli {

/// Ordered, so that `--json` prints members as the API does.
using Json = nlohmann::ordered_json;

}  // namespace tieline::cli
