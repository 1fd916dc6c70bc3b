#pragma once

// What was shown about the outages without a solution.

#include <array>
#include <optional>
#include <string>

#include "proto/outcome.pb.h"

namespace tieline::api {

/// The reasons that an outage can be given today. Solutions stored by version 0.3.0 also have `diverged`.
inline constexpr std::array verdicts{peer::REASON_COLLAPSE, peer::REASON_SHORTFALL, peer::REASON_UNDETERMINED};

/// Absent unless it is a collapse.
std::optional<float> margin_of(const peer::OutageResult& outage);

/// Of a solved outage. Versions up to 0.6.0 did not store it.
std::optional<bool> connected_of(const peer::OutageResult& outage);
std::optional<std::ptrdiff_t> unconnected_count(const peer::Assessment& assessment);
std::optional<float> smallest_margin(const peer::Assessment& assessment);
std::ptrdiff_t count_with(peer::Reason reason, const peer::Assessment& assessment);

/// Collapses come first, by rising margin, then the others without a solution, then the solved ones.
bool graver(const peer::OutageResult* first, const peer::OutageResult* second);

/// Prometheus text. It is made from the stored solution, so a restart does not reset it.
std::string render_verdict_metrics(const peer::Assessment& assessment);

}  // namespace tieline::api
