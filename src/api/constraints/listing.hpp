#pragma once

// What is saved of a solution or an estimate, so that every view shows the same without reading it again.

#include "api/constraints/constraints.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {

/// Of its caution.
inline constexpr std::string_view failed_estimate_kind = "estimate_failed";

/// Fills in its counts and cautions.
void summarise(center::AlarmSource& source, const Constraints& constraints);
/// Its rows, with one for each further element that has an alarm in `book`.
center::ConstraintList list_of(const Constraints& constraints, const center::AlarmBook& book);
/// Gives it the caution that its snapshot was not assessed here, and `why`.
void set_lack(center::AlarmSource& source, center::AlarmSource::Lack lack, std::string_view why);

}  // namespace tieline::api
