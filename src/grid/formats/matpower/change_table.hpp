#pragma once

// MATPOWER's change tables, in which its cases' outage lists are published (contab_*.m).

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::grid {

struct ChangeRow {
  std::size_t line = 0;
  std::string label;
  bool is_branch = false;  ///< Or else a generator.
  std::int64_t element = 0;
};

bool is_change_table(std::string_view text, std::string_view file_name);

/// Throws InputError for a row that does anything but take one branch or generator out of service.
std::vector<ChangeRow> read_change_table(std::string_view text, std::string_view file_name);

}  // namespace tieline::grid
