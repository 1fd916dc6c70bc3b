#pragma once

// A study folder: case.m, an optional contingencies.csv, and snapshots/N.csv. Failures throw InputError.

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "grid/model.hpp"
#include "grid/snapshot.hpp"

namespace tieline::grid {

Grid read_case_file(const std::filesystem::path& file);

/// A folder's contingencies.csv, in any letter case.
std::optional<std::filesystem::path> outages_file(const std::filesystem::path& folder);

/// The files in a study's or a center's snapshots/, by number. The folder may be absent.
std::map<SnapshotId, std::filesystem::path> snapshot_files(const std::filesystem::path& folder);

struct Study {
  Grid grid;
  std::vector<Outage> outages;
  std::map<SnapshotId, std::filesystem::path> snapshots;

  /// Reads one of `snapshots`.
  [[nodiscard]] Snapshot snapshot(SnapshotId id) const;
};

Study read_study(const std::filesystem::path& folder);

}  // namespace tieline::grid
