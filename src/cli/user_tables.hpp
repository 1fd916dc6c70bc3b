#pragma once

// Users' models, outage lists and snapshots, as the commands read them.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::cli {

void print_remarks(const std::filesystem::path& file, const std::vector<std::string>& remarks);
/// A case as text. A MAT file is written out as a `.m` file would be.
std::string read_model_text(const std::filesystem::path& file);
/// Throws InputError, naming the format, if the file is not text.
std::string read_table_text(const std::filesystem::path& file);
/// Without a file, every single outage. Throws InputError.
std::vector<grid::Outage> read_outage_list(const std::optional<std::filesystem::path>& file, const grid::Grid& grid);

}  // namespace tieline::cli
