#pragma once

#include <string>

#include "api/constraints/desk.hpp"

namespace tieline::api {

/// These two give the members that follow the age, up to the closing brace, with up to `limit` rows.
std::string render_constraints(const Constraints& constraints, std::uint64_t limit, const Membership& membership);
std::string render_live_list(const LiveList& list, std::uint64_t limit, CenterId center, const Membership& membership);

std::string render_acknowledged(const AcknowledgementRequest& request, const Acknowledged& answer);
std::string render_handover(const Handover& handover, WallTime since, CenterId center, const Membership& membership);
/// A server-sent event. It has no ID, since estimates are not in the ledger.
std::string render_estimate_event(const AlarmSource& estimate, CenterId center, const Membership& membership);
/// Prometheus text.
std::string render_constraint_metrics(const LiveList& list, const Membership& membership);

}  // namespace tieline::api
