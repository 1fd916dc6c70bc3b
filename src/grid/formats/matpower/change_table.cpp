#include "grid/formats/matpower/change_table.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <map>
#include <span>

#include "grid/formats/matpower/matlab.hpp"
#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

enum Column : std::size_t { label, probability, table, row, column, change, value, column_count };

// As MATPOWER's idx_ct, idx_brch and idx_gen number them.
constexpr double generator_table = 2;
constexpr double branch_table = 3;
constexpr double generator_status = 8;
constexpr double branch_status = 11;
constexpr double replace = 1;
constexpr double scale = 2;

/// MATPOWER's other constants match none of ours, so that their rows are refused for what they do.
std::optional<double> matpower_constant(std::string_view name) {
  static const std::map<std::string_view, double> constants = {
      {"CT_TGEN", generator_table}, {"CT_TBRCH", branch_table}, {"GEN_STATUS", generator_status},
      {"BR_STATUS", branch_status}, {"CT_REP", replace},        {"CT_REL", scale}};
  if (const auto known = constants.find(name); known != constants.end()) {
    return known->second;
  }
  return absl::ascii_isupper(name.front()) ? std::optional(std::numeric_limits<double>::quiet_NaN()) : std::nullopt;
}

}  // namespace

bool is_change_table(std::string_view text, std::string_view file_name) {
  const auto has = [&](std::string_view word) { return text.find(word) != std::string_view::npos; };
  return has_extension(file_name, ".m") || (has("[") && !has("kind") && (has("chgtab") || has("CT_REP")));
}

std::vector<ChangeRow> read_change_table(std::string_view text, std::string_view file_name) {
  const Matrix changes = read_table(text, file_name, "chgtab", matpower_constant);
  if (!changes.values.empty() && changes.width != column_count) {
    reject(file_name, changes.line, "a change table has 7 columns: label, prob, table, row, col, chgtype and newval");
  }
  std::vector<ChangeRow> rows;
  for (const std::size_t line : changes.row_lines) {
    const auto cells = std::span(changes.values).subspan(rows.size() * column_count, column_count);
    const bool is_branch = cells[table] == branch_table && cells[column] == branch_status;
    const bool is_generator = cells[table] == generator_table && cells[column] == generator_status;
    if (!(is_branch || is_generator) || (cells[change] != replace && cells[change] != scale) || cells[value] != 0) {
      reject(file_name, line, "this change is no outage; Tieline reads rows that set BR_STATUS or GEN_STATUS to 0");
    }
    if (cells[row] != std::floor(cells[row]) || cells[row] < 1 ||
        cells[row] > std::numeric_limits<std::int32_t>::max()) {
      reject(file_name, line, fmt::format("row is {}; it must name one branch or generator", cells[row]));
    }
    if (!std::isfinite(cells[label])) {
      reject(file_name, line, "the label must be a number");
    }
    rows.push_back({line, fmt::format("{}", cells[label]), is_branch, static_cast<std::int64_t>(cells[row])});
  }
  return rows;
}

}  // namespace tieline::grid
