#pragma once

#include <cstddef>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace tieline::api {

inline constexpr std::size_t most_json_values = 500'000;

/// Reads a body in time and memory that are in proportion to its size. `depth` is 1 if no member may be a list or an
/// object. Throws InputError with `form`, which says what the body must be.
nlohmann::json read_json_object(const std::string& body, int depth, std::string_view form);

}  // namespace tieline::api
