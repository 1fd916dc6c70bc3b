#pragma once

#include "node/settings/config.hpp"

namespace tieline::cli {

/// A standby logs this once it has found nothing against it.
inline constexpr const char* standby_waits = "waits for `tieline takeover`";

/// It is a standby that has yet to start. Its replica's address is then answered by another machine.
bool stands_by(const node::NodeConfig& config);

/// Holds a standby that has never served until a takeover has left its place vacant. False if it is stopped first.
bool await_takeover(const node::NodeConfig& config);

}  // namespace tieline::cli
