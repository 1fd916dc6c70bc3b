#pragma once

// Whose a data folder is. The file `replica-of` in it names the replica, its center's key and the federation.

#include "base/ports.hpp"
#include "ledger/ledger.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

/// Throws InputError if the data folder names another owner. It changes nothing, and the folder need not exist.
void require_own_folder(const DataConfig& config);

/// False for one that is new, or has just been restored.
bool has_been_started_on(const DataConfig& config);

/// For the data folder once it is open as `disk`. Throws InputError if what is stored there is another center's, which
/// is all that shows a folder without a name to be foreign. Names a folder that is new, or shown to be this center's.
ledger::Provenance take_ownership(const DataConfig& config, const Disk& disk);

}  // namespace tieline::node
