#pragma once

// The rules by which alarms are raised. Like those by which they are acknowledged and end, which have files of their
// own, they are plain computation on a center's book of alarms.
//
//   (none) --violated--> unacknowledged <--violated / within its limits--> returned
//                           ^     |                                           |
//       now, or much worse  |     | acknowledged                              | acknowledged
//                           |     v                                           |
//                         acknowledged <--------------------------------------+
//                              |
//                              +--clear of the deadband--> (ended)
//
// Sources have two orders. Their turns say what an operator can have seen, and their times which is the present state.

#include <string_view>

#include "api/constraints/constraints.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {

using center::AlarmBook;
using center::AlarmSource;

enum class Latch : std::uint8_t { unacknowledged, acknowledged, returned };
inline constexpr std::array<std::string_view, 3> latch_names = {"unacknowledged", "acknowledged", "returned"};

bool holds_an_alarm(center::Alarm::Doubt doubt);
/// It is not violated, and has not been shown to be within its limits.
bool is_held(const center::Alarm& alarm);
Latch latch_of(const center::Alarm& alarm);
/// Null if that element has none.
const center::Alarm* find_alarm(const AlarmBook& book, ConstraintId id);
/// The one that it was given last, or a blank one.
const center::Acknowledgement& acknowledgement_of(const AlarmBook& book, const center::Alarm& alarm);

AlarmSource mark_of(const AlarmSource& source);
/// By the time of measurement, since a stray ID may be refused and estimated too.
bool is_older(const AlarmSource& first, const AlarmSource& second);
/// By its ID. Since the other's may be a stray one, also if it was both measured and taken later.
bool is_as_new(const AlarmSource& source, const AlarmSource& other);
/// Lately, and unless it could not be read.
bool has_taken(const AlarmBook& book, const AlarmSource& source);
/// The live list gave its rows.
bool was_shown(const AlarmSource& source);

/// Raises alarms by a solution that follows the book's, or by an estimate of any age. `solution` is the book's, or
/// null.
void take(AlarmBook& book, AlarmSource source, const Constraints& constraints, const Constraints* solution);
/// The same for one that has a `lack`, and a caution that tells of it.
void take_unassessed(AlarmBook& book, AlarmSource source);

}  // namespace tieline::api
