#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace tieline::store {

std::string compress(std::string_view content);
/// The same in pieces, so that a large blob is not held twice. It stops, and gives false, when `take` does.
bool compress(std::string_view content, const std::function<bool(std::string_view)>& take);
/// Nothing if `packed` is damaged.
std::optional<std::string> decompress(std::string_view packed);

}  // namespace tieline::store
