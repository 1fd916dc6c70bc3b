#pragma once

// A user's outage list. Unlike a snapshot it has no end marker, so these say when it may have been cut off.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "grid/model.hpp"

namespace tieline::cli {

std::string read_outage_text(const std::filesystem::path& file);
/// Without a file, every single outage. Throws InputError.
std::vector<grid::Outage> read_outage_list(const std::optional<std::filesystem::path>& file, const grid::Grid& grid);

}  // namespace tieline::cli
