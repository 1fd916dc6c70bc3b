#pragma once

// The rules by which alarms are raised, return and end. They are plain computation on a center's book of alarms.
//
//   (none) --violated--> unacknowledged <--violated / within its limits--> returned
//                           ^     |                                           |
//       now, or much worse  |     | acknowledged                              | acknowledged
//                           |     v                                           |
//                         acknowledged <--------------------------------------+
//                              |
//                              +--clear of the deadband--> (ended)

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "api/constraints/constraints.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {

using center::AlarmBook;
using center::AlarmSource;

enum class Latch : std::uint8_t { unacknowledged, acknowledged, returned };
inline constexpr std::array<std::string_view, 3> latch_names = {"unacknowledged", "acknowledged", "returned"};

Latch latch_of(const center::Alarm& alarm);
/// Null if that element has none.
const center::Alarm* find_alarm(const AlarmBook& book, ConstraintId id);

/// By the time of measurement, since a stray ID may be refused and estimated too.
bool is_older(const AlarmSource& first, const AlarmSource& second);
bool has_taken(const AlarmBook& book, const AlarmSource& estimate);

/// Raises alarms by a solution that follows the book's, or by an estimate of any age.
void take(AlarmBook& book, AlarmSource source, const Constraints& constraints);
/// Finds which alarms have returned, by the book's solution.
void judge(AlarmBook& book, const Constraints& solution);

/// A solution's lists say nothing of a state that is just within a limit. So before an alarm ends, the state after its
/// worst outage is rebuilt. These are the stored keys of those outages, up to `most`.
std::vector<solver::OutageKey> outages_to_rebuild(const AlarmBook& book, std::size_t most);
/// Holds the alarms that are in the deadband in that state.
void take_rebuilt(AlarmBook& book, const Constraints& solution, solver::OutageKey outage,
                  const solver::AreaReport& report);
/// Ends those that are acknowledged and clear.
void end_cleared(AlarmBook& book);

/// The list that an operator saw. One snapshot may be shown by estimates, and then by its solution.
struct Seen {
  SnapshotId snapshot{};
  std::optional<std::uint64_t> study;  ///< 0 for the solution. Without it, the first of them.
};

/// Whether the live list has shown that lately.
bool has_shown(const AlarmBook& book, const Seen& seen);
/// Whether an operator who saw that has seen all that the alarm was raised for.
bool is_covered(const AlarmBook& book, const center::Alarm& alarm, const Seen& seen);
/// False if the book had it already.
bool acknowledge(AlarmBook& book, const center::AcknowledgementInbox::Entry& entry);

}  // namespace tieline::api
