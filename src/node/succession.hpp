#pragma once

// A run of a replica keeps one charter. When the ledger adopts another, a new run follows in the same process.

#include <optional>

#include "node/node.hpp"

namespace tieline::node {

/// Throws InputError if the charter gives this replica's place to another machine, or its folder or its keys are not
/// fit for a run. It changes nothing, so a trial of a start asks it too.
void require_fit_to_run(const NodeConfig& config);

/// For a run that is superseded: gives the ledger's charter, and saves it if it can. Nothing if the center has left.
/// Its run should then go on, since it may be the only one that can tell the others.
std::optional<FederationConfig> take_charter(Node& node);

}  // namespace tieline::node
