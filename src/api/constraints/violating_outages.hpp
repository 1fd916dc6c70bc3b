#pragma once

// What an alarm remembers of the outages that have violated it, so that it can ask the judge about each.

#include "api/constraints/constraints.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {

void add_solved_outages(center::Alarm& alarm, const Constraint& row, const Constraints& solution);
/// An estimate does not see all that an outage cuts off, so the latest `solution` adds to that. It may be null.
void add_estimated_outages(center::Alarm& alarm, const Constraint& row, const Constraints& estimate,
                           const Constraints* solution);
/// For an alarm of 0.9.0, which did not store which outages split the network.
void add_splits(center::Alarm& alarm, const Constraints& solution);

/// About one of its `outages`, in either stage. What that cut off when it violated the alarm is no doubt here.
std::optional<Doubt> doubt_about(const center::Alarm& alarm, std::uint32_t outage, const Constraints& solution);

}  // namespace tieline::api
