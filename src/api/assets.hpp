#pragma once

#include <string_view>

namespace tieline::api {

/// A file that is compiled into the program: the console's, or the OpenAPI document. None holds a center's data.
struct Asset {
  std::string_view path;
  std::string_view content_type;
  std::string_view content;
};

/// Null if there is none at `path`.
const Asset* find_asset(std::string_view path);

}  // namespace tieline::api
