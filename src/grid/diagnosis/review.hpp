#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// What is legal in a model but may not be meant: one sentence for each kind, with the first few numbers.
std::vector<std::string> review(const Grid& model);

/// Adds "what: 1, 2, 3, 4, 5 and 7 more", unless there are no numbers.
void add_remark(std::vector<std::string>& remarks, std::string_view what, const std::vector<std::int64_t>& numbers,
                const Grid& model, Table table = Table::bus);

/// The numbers of the reference buses that follow another in their island.
std::vector<std::int64_t> further_references(const Grid& grid);

}  // namespace tieline::grid
