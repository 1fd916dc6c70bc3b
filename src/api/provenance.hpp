#pragma once

#include <cstdint>
#include <string_view>

namespace tieline::api {

/// Where the results that are shown come from.
enum class Provenance : std::uint8_t { published, study, advisory };

/// Without every area's own equations, nothing is called solved.
constexpr std::string_view status_name(bool has_state, Provenance provenance) {
  if (!has_state) {
    return "no_solution";
  }
  return provenance == Provenance::advisory ? "estimated" : "solved";
}

}  // namespace tieline::api
