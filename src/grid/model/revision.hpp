#pragma once

// How a center's model differs from an earlier one.

#include <cstddef>
#include <string_view>
#include <vector>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/model.hpp"
#include "grid/model/outages.hpp"

namespace tieline::grid {

/// Rows are matched by the numbers or ids that name them.
struct TableRevision {
  std::string_view table;
  std::size_t rows = 0;
  std::size_t added = 0;
  std::size_t removed = 0;
  std::size_t changed = 0;
};

/// One for each table, and one for the outages.
std::vector<TableRevision> compare(const Model& earlier, const Model& later);

/// Whether a file that held `earlier`'s outages could have been cut off to give `list`. What `grid` no longer has is
/// not missed.
bool is_beginning_of(const OutageList& list, const Grid& grid, const Model& earlier);

/// A table that `earlier` needed and that `file` could have lost to a cut, or nothing.
std::string_view lost_table(const CaseFile& file, const Grid& earlier);

}  // namespace tieline::grid
