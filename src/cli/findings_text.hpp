#pragma once

// An area's rows in words, for people.

#include <functional>
#include <span>
#include <string>

#include "cli/json.hpp"
#include "cli/outage_names.hpp"
#include "cli/table.hpp"

namespace tieline::cli {

/// Null is a dash.
std::string fixed(const Json& number, int decimals);
std::string outage_text(const Json& key, const Json& center, const Names& names);
/// What people call a row's equipment: its label, or else its identifier. Empty if it has neither.
std::string name_of(const Json& row);
std::string with_name(const Json& row, const char* number);
/// Such as "12 to 14". A neighbour's end has no number here.
std::string ends_of(const Json& row);

/// Its element, value, limit and unit.
Table::Row violation_cells(const Json& found);
/// It formats only the first `rows`, unless that is 0.
Table violation_table(std::span<const Json* const> violations, const Names& names, std::size_t rows);

/// How an answer lists violations against an earlier solution's.
struct ComparedList {
  const char* field;  ///< Says of a row whether it is new, unknown, standing or cleared.
  const char* new_title;
  const char* standing_title;
  const char* cleared_title;
  std::function<std::size_t(const char* state)> total;  ///< With those that the answer leaves out.
};

/// A table for each state.
void print_compared(const Json& violations, const ComparedList& list, const Names& names, std::size_t rows);

}  // namespace tieline::cli
