#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

struct CaseFile {
  Grid grid;
  std::set<std::string> tables;      ///< Those that the file has, even if they are empty.
  bool closed = false;               ///< The file shows where it ends, so no table was cut from it.
  std::vector<std::string> remarks;  ///< On fields that were passed over, or taken in another form.
};

/// Reads a named model or a MATPOWER version 2 case. A center's has its half ties in a table of their own.
/// `physics` says which limits are in use. Throws InputError, naming `file_name`, the line and the cause.
CaseFile read_case_text(std::string_view text, std::string_view file_name, Physics physics);
/// The same, and it also takes a MAT file. It forks to do so, and replicas never call it.
CaseFile read_case(const std::filesystem::path& file, Physics physics);
Grid read_matpower(std::string_view text, std::string_view file_name, Physics physics = {});

/// `read_matpower` gives back exactly `grid`, if it was read from a MATPOWER case. It must have no equipment.
std::string write_matpower(const Grid& grid, std::string_view comment);

}  // namespace tieline::grid
