#pragma once

#include "store/catalog.hpp"
#include "store/vault.hpp"

namespace tieline::store {

/// Expires some of the oldest snapshots that are past a limit, and never the latest solution.
void expire(const Retention& retention, const Context& context, const Rows& rows, Catalog& catalog);

}  // namespace tieline::store
