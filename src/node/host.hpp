#pragma once

#include <cstdint>

#include "node/settings/config.hpp"

namespace tieline::node {

/// A fingerprint of the machine and the folders in which a replica runs. It outlasts a reboot and a new data disk,
/// mounted or linked. It changes with the machine, with a copy of the settings' folder, and with `data_dir`, so two
/// processes that have the same one would meet at one data folder's lock.
std::uint64_t host_of(const DataConfig& config);
/// What releases up to 0.6.0 call this host, until the next reboot. Siblings have that stored when it is upgraded.
std::uint64_t former_host_of(const DataConfig& config);

}  // namespace tieline::node
