#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tieline::store {

std::string compress(std::string_view content);
/// Nothing if `packed` is damaged.
std::optional<std::string> decompress(std::string_view packed);

}  // namespace tieline::store
