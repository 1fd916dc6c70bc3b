#pragma once

// Who must act: this center's findings by the owner of the outage that causes them. That owner cannot see them, and no
// replica tells it. This center's staff may, with a notice.

#include <string>
#include <vector>

#include "api/alarms/findings.hpp"
#include "api/http.hpp"

namespace tieline::api {

struct CauseChoice {
  std::vector<CenterId> owners;  ///< Empty for all.
  std::uint64_t limit = 0;       ///< Outages of each owner.
  bool with_names = false;       ///< Whether notices name this center's equipment.
  Stage stage = Stage::instant;
};

/// Throws InputError.
CauseChoice read_cause_choice(const Query& query, const Membership& membership);

/// The members that follow the solution's age, up to the closing brace.
std::string render_causes(const Findings& findings, const CauseChoice& choice, const Membership& membership);

}  // namespace tieline::api
