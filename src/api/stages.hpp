#pragma once

// An outage has an instant state and, under the setting `settle`, a settled one. If devices move, the latter is stored
// under a key of its own, which no client sees.

#include <optional>

#include "api/http.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

enum class Stage : std::uint8_t { instant, settled };

/// Throws InputError.
Stage read_stage(const Query& query);
std::optional<node::Refusal> lack_of(Stage stage, const node::Solution& solution);

/// Under the outage's own key. Without moves, or without an instant solution, it is the instant result.
peer::OutageResult settled_result(const peer::OutageResult& outage);
/// With those in place of its outages.
peer::Assessment settled_outages(const peer::Assessment& assessment);

std::optional<solver::OutageKey> stored_key(std::optional<solver::OutageKey> outage, Stage stage,
                                            const peer::Assessment& assessment);
/// Only what it says of that stage, under the outages' own keys.
std::shared_ptr<const solver::AreaReport> in_stage(std::shared_ptr<const solver::AreaReport> report, Stage stage,
                                                   const peer::Assessment& assessment);

}  // namespace tieline::api
