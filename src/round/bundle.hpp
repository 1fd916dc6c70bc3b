#pragma once

#include <functional>
#include <memory>

#include "round/equivalents.hpp"
#include "round/site.hpp"
#include "round/solve.hpp"

namespace tieline::round {

/// One from each center, with the answers that this center gave.
using Manifests = solver::PerCenter<std::shared_ptr<const peer::NamedManifest>>;

/// Makes what this center stores of a solution: the same bytes at each of its replicas. The assessment comes first
/// among the kept blobs. The whole result of the base case must be known. An answer that was used counts as `lost` if
/// its private side is gone, or if its owner has taken it for other tie flows than this center computed.
void make_bundle(const Site& site, const Solve& solve, Equivalents& equivalents, Manifests manifests,
                 std::function<void(store::Bundle)> done, Details::Lost lost);

}  // namespace tieline::round
