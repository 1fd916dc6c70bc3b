#include "api/assets.hpp"

#include <algorithm>
#include <array>

namespace tieline::api {

const Asset* find_asset(std::string_view path) {
  static constexpr std::array assets{
#include "assets.inc"
  };
  const auto* found = std::ranges::find(assets, path, &Asset::path);
  return found == assets.end() ? nullptr : found;
}

}  // namespace tieline::api
