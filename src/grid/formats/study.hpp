#pragma once

// A study folder: case.csv, case.m or case.mat, an optional contingencies.csv, and snapshots/N.csv.
// Failures throw InputError.

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

Grid read_case_file(const std::filesystem::path& file, Physics physics = {});

/// A MATPOWER case that may stand beside the named model, for programs that read no other.
std::string write_view(const Grid& model);
bool is_untouched_view(const std::string& text);

/// A center's model.csv, or else its model.m.
std::filesystem::path model_file(const std::filesystem::path& center);

/// A study's case.csv, case.m or case.mat, or else a case in another format, so that reading it names the format.
std::filesystem::path case_file(const std::filesystem::path& folder);

/// A folder's contingencies.csv, in any letter case. Another extension is refused, unless that file is beside it.
std::optional<std::filesystem::path> outages_file(const std::filesystem::path& folder);

/// The files in a study's or a center's snapshots/, by number. The folder may be absent.
std::map<SnapshotId, std::filesystem::path> snapshot_files(const std::filesystem::path& folder);

struct Study {
  Grid grid;
  std::vector<Outage> outages;
  std::map<SnapshotId, std::filesystem::path> snapshots;
  Physics physics;  ///< Says which limits its files must get right.

  /// Reads one of `snapshots`.
  [[nodiscard]] Snapshot snapshot(SnapshotId id) const;
};

Study read_study(const std::filesystem::path& folder, Physics physics = {});

}  // namespace tieline::grid
