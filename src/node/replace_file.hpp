#pragma once

#include <filesystem>
#include <initializer_list>
#include <string_view>

#include "base/files.hpp"

namespace tieline::node {

/// As write_file, but in one step that a reader never sees half done. A failure leaves the old content.
void replace_file(const std::filesystem::path& file, std::string_view text, FileMode mode = FileMode::everyone);

struct Replacement {
  std::filesystem::path file;
  std::string_view text;
  FileMode mode = FileMode::everyone;
};

/// For files that are of use only together. None is replaced until the disk has taken all.
void replace_files(std::initializer_list<Replacement> replacements);

}  // namespace tieline::node
