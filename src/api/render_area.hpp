#pragma once

#include <optional>
#include <string>
#include <vector>

#include "api/http.hpp"
#include "api/provenance.hpp"
#include "api/stages.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

struct AreaChoice {
  std::optional<solver::OutageKey> outage;
  bool last_state = false;                        ///< The outage is a collapse, and the last state that held is wanted.
  std::optional<std::vector<std::string>> lists;  ///< Absent for all of them.
  Stage stage = Stage::instant;
  Provenance provenance = Provenance::published;
  bool is_as_measured = true;  ///< No change or forecast lies over the readings.

  [[nodiscard]] bool has(std::string_view list) const;
};

/// Throws InputError.
AreaChoice read_area_choice(const Query& query);

/// This center's part as JSON: the members that follow the solution's age, up to the closing brace.
std::string render_area(const node::Solution& solution, const node::AreaRead& area, const AreaChoice& choice,
                        const Membership& membership);

std::string render_case(const node::Solution& solution, const node::AreaRead& area, const AreaChoice& choice,
                        const Membership& membership);

}  // namespace tieline::api
