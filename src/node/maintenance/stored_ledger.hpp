#pragma once

#include <functional>

#include "ledger/ledger.hpp"
#include "store/disk/database.hpp"

namespace tieline::node {

/// Throws if the rows are of a protocol version that this program lacks.
void require_supported(store::Database& rows);

/// Visits each record of the ledger in a replica's rows, with the hash chain at that record, and gives their number.
/// Throws std::runtime_error where the chain does not hold.
ledger::Slot read_ledger(store::Database& rows, const std::function<void(const peer::Record&, const Digest&)>& visit);

}  // namespace tieline::node
