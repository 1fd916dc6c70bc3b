#pragma once

// How far past its limits an element is, and the margins by which that counts as gone or as worse.

#include <algorithm>

#include "api/constraints/constraints.hpp"
#include "proto/constraints.pb.h"

namespace tieline::api {

using center::AlarmExcess;

/// As a share of a rating, or in pu.
inline double deadband_of(const center::Alarm& alarm) {
  return alarm.is_flow() ? 0.02 : 0.005;
}

inline bool is_clear(const center::Alarm& alarm, const Stress& stress) {
  return stress.excess() <= -deadband_of(alarm);
}

inline bool is_clear(const center::Alarm& alarm, const Constraint& row) {
  return !row.is_violated() && is_clear(alarm, row.base) && (!row.worst || is_clear(alarm, row.worst->stress));
}

inline AlarmExcess excess_of(const Constraint& row) {
  AlarmExcess excess;
  const auto base = static_cast<float>(std::max(row.base.excess(), 0.0));
  row.base.side == center::VIOLATION_KIND_LOW_VOLTAGE ? excess.set_low(base) : excess.set_high(base);
  excess.set_high_after_outage(static_cast<float>(row.high_excess_after_outage));
  excess.set_low_after_outage(static_cast<float>(row.low_excess_after_outage));
  return excess;
}

inline bool is_now(const AlarmExcess& excess) {
  return excess.high() > 0 || excess.low() > 0;
}

inline bool is_much_worse(const center::Alarm& alarm, const AlarmExcess& now, const AlarmExcess& before) {
  return std::max({now.high() - before.high(), now.low() - before.low(),
                   now.high_after_outage() - before.high_after_outage(),
                   now.low_after_outage() - before.low_after_outage()}) >= (alarm.is_flow() ? 0.05 : 0.01);
}

inline void lower(AlarmExcess& least, const AlarmExcess& now) {
  least.set_high(std::min(least.high(), now.high()));
  least.set_low(std::min(least.low(), now.low()));
  least.set_high_after_outage(std::min(least.high_after_outage(), now.high_after_outage()));
  least.set_low_after_outage(std::min(least.low_after_outage(), now.low_after_outage()));
}

}  // namespace tieline::api
