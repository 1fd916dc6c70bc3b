#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "node/settings/config.hpp"
#include "proto/outcome.pb.h"
#include "store/disk/archive.hpp"
#include "store/disk/backup.hpp"

namespace tieline::node {

/// The replica, as its backups and its archive name it.
std::string owner_of(const DataConfig& config);
store::PublishedPart part_of(const peer::Published& published, const peer::SealedArea& area);
/// As store::check_whole.
store::Copied check_backup(const DataConfig& config, const std::filesystem::path& backup);
/// Copies a replica's data, also while it runs. Fails if more than `allowed_incomplete` snapshots or models lack a
/// blob.
store::Copied back_up(const DataConfig& config, const std::filesystem::path& backup, std::size_t allowed_incomplete);
/// Fills the replica's empty data folder from its own backup. It counts as a lost disk until it has caught up.
store::Copied restore(const DataConfig& config, const std::filesystem::path& backup);
/// As store::move_to_archive.
store::Archived move_to_archive(const DataConfig& config, const std::filesystem::path& archive, std::uint64_t keep);

/// How many records of the ledger the data folder has. A running replica may know of more.
std::uint64_t stored_position(const DataConfig& config);
/// That of the charter which those records put in force.
std::uint64_t stored_revision(const DataConfig& config);

}  // namespace tieline::node
