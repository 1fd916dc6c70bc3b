#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "api/alarms/findings.hpp"
#include "api/provenance.hpp"

namespace tieline::api {

/// How a study differs from a published solution, at this center: the members that follow the study's marks, up to the
/// closing brace. Each list has its `limit` greatest rows, and the violations have so many of each kind of change.
std::string render_differences(std::shared_ptr<const Findings> study, std::shared_ptr<const Findings> published,
                               Provenance provenance, std::uint64_t limit, const Membership& membership);

}  // namespace tieline::api
