#pragma once

#include <cmath>
#include <optional>
#include <string_view>

namespace tieline::grid {

/// The values that a quantity may take, in a model and in a snapshot alike.
enum class Range {
  finite,
  not_negative,
  setpoint,
  setpoint_or_none,
  voltage,
  tap,
  ratio,
  rating,
  duration,
  whole,
  upper_limit,
  lower_limit,
  status
};

/// What `value` should have been, in words, unless it is in range. The wide bounds on setpoints and taps catch kV,
/// percent and tap positions given in place of per unit.
inline std::optional<std::string_view> expected_instead(double value, Range range) {
  const auto unless = [](bool fits, std::string_view words) { return fits ? std::nullopt : std::optional(words); };
  switch (range) {
    case Range::finite:
      return unless(std::isfinite(value), "a finite number");
    case Range::not_negative:
      return unless(std::isfinite(value) && value >= 0, "finite and not negative");
    case Range::setpoint:
      return unless(value >= 0.5 && value <= 2, "a voltage between 0.5 and 2 pu");
    case Range::setpoint_or_none:
      return unless(value == 0 || (value >= 0.5 && value <= 2), "a voltage between 0.5 and 2 pu, or 0 for none");
    case Range::voltage:
      return unless(value >= 0 && value <= 2, "a voltage between 0 and 2 pu");
    case Range::tap:
      return unless(value == 0 || (value >= 0.1 && value <= 10), "a ratio between 0.1 and 10, or 0 for none");
    case Range::ratio:
      return unless(value >= 0.1 && value <= 10, "a ratio between 0.1 and 10");
    case Range::duration:
      return unless(value >= 0, "seconds, or Inf for ever");
    case Range::whole:
      return unless(value == std::floor(value) && std::abs(value) < 1e9, "a whole number");
    case Range::rating:
      return unless(value >= 0, "positive, or 0 for no limit");
    case Range::upper_limit:
      return unless(value > -HUGE_VAL, "a number or Inf");
    case Range::lower_limit:
      return unless(value < HUGE_VAL, "a number or -Inf");
    case Range::status:
      break;
  }
  return unless(value == 0 || value == 1, "0 or 1");
}

/// As the reference, a huge angle would round away the differences that are added to it.
inline double usable_angle_deg(double written_deg) {
  constexpr double largest_deg = 1e6;
  return std::abs(written_deg) > largest_deg ? std::remainder(written_deg, 360) : written_deg;
}

/// MATPOWER writes 0 for a branch that is no transformer.
constexpr double tap_ratio(double written) {
  return written == 0 ? 1 : written;
}

}  // namespace tieline::grid
