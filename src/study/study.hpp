#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/microseconds.hpp"
#include "base/ports.hpp"
#include "proto/study_orders.pb.h"

namespace tieline::study {

/// Drawn at random, and so unlike a snapshot's.
enum class StudyId : std::uint64_t {};

using Order = std::shared_ptr<const center::StudyOrder>;
using Outcome = std::shared_ptr<const center::StudyOutcome>;

/// Of this center or any other.
inline bool has_changes(const center::StudyOrder& order) {
  return !order.changes().empty() || order.lacks_changes() || !order.layers().empty();
}

struct Study {
  Order order;
  Outcome outcome;  ///< Null while it is pending.

  [[nodiscard]] StudyId id() const { return StudyId{order->id()}; }
  [[nodiscard]] bool is_advisory() const { return !order->absent().empty(); }
  [[nodiscard]] bool is_done() const { return outcome && !has_failed(); }
  [[nodiscard]] bool has_failed() const { return outcome && outcome->failure() != peer::STUDY_FAILURE_NONE; }
};

/// The measured flows on its ties have contradicted its equivalent.
inline bool has_changed(const peer::StudyInputs::StandIn& absent) {
  return absent.corrected_mva() > 0 || absent.misfit_mva() > 0;
}

/// Where a forecast or a setting stands among the others for its key, however late its call arrives.
struct Turn {
  /// What its client was given before the first try. Without one, it replaces nothing.
  std::optional<std::uint64_t> rank;
  /// Is asked last, when the place is settled.
  std::function<bool()> may_act = [] { return true; };
};

enum class Kept : std::uint8_t { yes, no_majority, no_room, disk_full, given_up, overtaken, bad_rank, needs_rank };

/// What one replica spends on studies.
struct Limits {
  int per_minute = 120;  ///< Of each other center.
  int threads = 1;
};

inline constexpr std::size_t longest_title_bytes = 200;
/// The studies whose changes lie beneath another's.
inline constexpr int most_layers = 32;

/// A sibling may have said `done` a moment before this replica gets the results.
inline constexpr Duration end_heard_within = std::chrono::seconds(2);
inline constexpr std::chrono::milliseconds usual_deadline = std::chrono::minutes(5);
/// No study holds another center's memory for longer.
inline constexpr std::chrono::milliseconds longest_deadline = std::chrono::hours(1);

inline Duration bounded_deadline(std::uint64_t deadline_ms) {
  return std::chrono::milliseconds(std::min<std::uint64_t>(deadline_ms, longest_deadline.count()));
}

}  // namespace tieline::study
