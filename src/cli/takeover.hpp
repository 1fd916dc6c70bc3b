#pragma once

#include "node/settings/config.hpp"

namespace tieline::cli {

/// Holds a standby that has never served until a takeover has left its place vacant. False if it is stopped first.
bool await_takeover(const node::NodeConfig& config);

}  // namespace tieline::cli
