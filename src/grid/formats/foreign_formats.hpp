#pragma once

#include <string_view>

namespace tieline::grid {

/// For a file that Tieline could not read: throws InputError if it is in another known format, naming that and saying
/// `remedy`.
void refuse_foreign_format(std::string_view bytes, std::string_view file_name, std::string_view remedy);

}  // namespace tieline::grid
