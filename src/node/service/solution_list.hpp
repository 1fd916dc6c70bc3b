#pragma once

#include <vector>

#include "node/service/client_service.hpp"

namespace tieline::node {

/// For each block of slots that a list has read through, its oldest measurement.
using OldestTimes = std::map<ledger::Slot, WallTime>;

/// The solutions in the ledger's slots up to `last`, newest first. It reads a few entries at a time, so other work on
/// the protocol thread goes on.
void list_solutions(const ClientService::Context& context, OldestTimes& oldest, ledger::Slot last,
                    const SolutionRange& range, Answered<std::vector<ListedSolution>> done);

}  // namespace tieline::node
