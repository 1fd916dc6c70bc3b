#pragma once

#include <string_view>

#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// Like `read_changes`, for stored text. Whether a number may be split or cut off was judged when some release took it.
Snapshot read_admitted_changes(std::string_view text, std::string_view file_name, const Grid& grid);

}  // namespace tieline::grid
