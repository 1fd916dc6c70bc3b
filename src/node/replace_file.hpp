#pragma once

#include <filesystem>
#include <string_view>

#include "base/files.hpp"

namespace tieline::node {

/// As write_file, but in one step that a reader never sees half done, and synced: lost keys cannot be made again.
void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode = FileMode::everyone);

}  // namespace tieline::node
