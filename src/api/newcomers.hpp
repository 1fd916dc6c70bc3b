#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "node/settings/federation_config.hpp"

namespace tieline::api {

/// The new or moved replicas of `center` in an amendment, if those that stay would be no majority without them.
std::vector<node::Address> needed_newcomers(CenterId center, const node::FederationConfig& present,
                                            const node::FederationConfig& next);

/// Turns true once something listens at each address. A thread looks for that as long as anybody keeps the result.
std::shared_ptr<const std::atomic<bool>> watch_for_listeners(std::vector<node::Address> addresses);

}  // namespace tieline::api
