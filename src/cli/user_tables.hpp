#pragma once

// Outage lists and a study's snapshots have no end marker, so these say when a file may have been cut off.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "grid/model.hpp"

namespace tieline::cli {

std::string read_table_text(const std::filesystem::path& file);
/// Without a file, every single outage. Throws InputError.
std::vector<grid::Outage> read_outage_list(const std::optional<std::filesystem::path>& file, const grid::Grid& grid);

}  // namespace tieline::cli
