#pragma once

// The rules of acknowledgements. One book admits a call, and writes down what it covers: each alarm, its last raising
// and the excess that was seen. Any book can then take that, in any order and any number of times.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "api/constraints/book.hpp"

namespace tieline::api {

/// The list that an operator saw. One snapshot may be shown by estimates and then by its solution, and a late source
/// may raise alarms meanwhile. Of the lists that fit, the first is meant.
struct Seen {
  SnapshotId snapshot{};
  std::optional<std::uint64_t> study;  ///< 0 for the solution.
  std::optional<std::uint64_t> turn;
};

struct AcknowledgementRequest {
  std::vector<ConstraintId> ids;
  Seen seen;
  std::string by;
  std::string note;
  std::function<bool()> may_act = [] { return true; };
};

enum class AcknowledgementResult : std::uint8_t { saved, no_alarm, raised_since };

struct Admission {
  center::Acknowledgement acknowledgement;
  std::vector<AcknowledgementResult> results;  ///< One for each ID.
};

/// Nothing if the live list has not shown that lately. `place_us` is after the book's clock.
std::optional<Admission> admit(const AlarmBook& book, const AcknowledgementRequest& request, std::int64_t now_us,
                               std::int64_t place_us);
/// Without an excess.
center::Acknowledgement::Cover cover_of(const center::Alarm& alarm);
/// From all else that it has.
void set_id(center::Acknowledgement& acknowledgement);

/// The book has the sources of the list that was seen.
bool is_due(const AlarmBook& book, const center::Acknowledgement& given);
void acknowledge(AlarmBook& book, const center::Acknowledgement& given);
/// Drops those that no alarm of the book names any more.
void forget_acknowledgements(AlarmBook& book);

}  // namespace tieline::api
