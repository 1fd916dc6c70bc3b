#pragma once

// A federation's charter is its `federation.toml`. Once the federation runs, only the ledger replaces it.

#include <functional>
#include <string>
#include <vector>

#include "node/settings/federation_config.hpp"
#include "proto/ledger.pb.h"

namespace tieline::node {

/// The text of `federation.toml`. Files that mean the same give the same text.
std::string charter_text(const FederationConfig& federation);

/// What all replicas must agree on, a line each: the settings and the members. A route to a peer may differ.
std::vector<std::string> terms_of(const FederationConfig& federation);

struct Motion {
  peer::Amendment amendment;
  std::vector<std::string> changes;  ///< For people.
};

/// What it takes to go from `present` to `next`. Every center works out the same amendment, byte for byte.
///
/// All centers that stay must approve, and so must those that leave, unless the others are a majority without them.
/// Throws InputError for a step that changes nothing, or that could lose data.
Motion move_to(const FederationConfig& present, const FederationConfig& next);

/// Throws InputError if the ledger could record no approval without the replicas that `moves` names. A replica that
/// moves has a vote only once the amendment is adopted.
void require_quorum_without(const Membership& present, const std::function<bool(ReplicaId)>& moves);

}  // namespace tieline::node
