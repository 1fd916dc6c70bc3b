#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// As a row of a list names it.
struct ListedElement {
  std::string_view kind;
  std::int64_t number = 0;

  auto operator<=>(const ListedElement&) const = default;
};

std::vector<ListedElement> elements_of(const Outage& outage, const Grid& grid);

struct OutageList {
  std::vector<Outage> outages;
  bool closed = false;  ///< By a last row `end,,`, or a change table's bracket, so nothing was cut from it.
  std::optional<ListedElement> unended;  ///< The last element, if a cut could have shortened its number.
  std::size_t last_line = 0;
  std::string rival_ending;  ///< What else the last row could have named, if no line end follows it.
};

/// Reads a `contingencies.csv` or a MATPOWER change table. Throws InputError, naming `file_name`, the line and the
/// cause.
OutageList read_outage_list(std::string_view text, std::string_view file_name, const Grid& grid);
/// Throws InputError if the list has no outage and is not closed.
void refuse_empty(const OutageList& list, std::string_view file_name);
/// Throws InputError if it has a rival ending.
void refuse_unended(const OutageList& list, std::string_view file_name);
/// All of those.
std::vector<Outage> read_outages(std::string_view text, std::string_view file_name, const Grid& grid);
std::string write_outages(std::span<const Outage> outages, const Grid& grid);

/// Every branch and generator, and every tie whose from end is here. A snapshot may close those that are out of
/// service.
std::vector<Outage> all_single_outages(const Grid& grid);

}  // namespace tieline::grid
