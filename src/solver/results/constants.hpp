#pragma once

// The tuned constants of reads of stored results.
// The tolerances that define a solved result are in area/network.hpp.

#include "solver/area/network.hpp"

namespace tieline::solver::reading {

/// Without series capacitors, a residual moves a sum of the sketch by little more than itself.
inline constexpr double resonant_gain = 2.5;
/// Within this distance of the base solution, an area that does not resonate has one root.
inline constexpr double near_distance = 0.1;
/// So has one that does, where the base factors led to the root in this many iterations. Each has then gained about a
/// factor of four, at which Newton's method is sure to converge from the same start.
inline constexpr int few_iterations = 8;
/// A trial read has come back if its voltages, reference bus and tie flows are within these. The state that it is held
/// against has residuals of its own.
inline constexpr double same_distance = 2e-5;
inline constexpr double same_turn_rad = 5e-6;
inline constexpr double same_flow_pu = tie_tolerance_pu / 2;
/// A read is solved to this, unless the sketch or the reference bus is then out by more than the next two.
inline constexpr double exact_pu = 1e-8;
inline constexpr double negligible_flow_pu = 1e-5;
inline constexpr double negligible_turn_rad = 5e-7;
/// Up to this many times those, the exact root's ties are within their tolerance too. Closing such a gap then moves no
/// voltage by more than the second for each time, unless a nose magnifies it, or it leads to a twin beyond the third.
inline constexpr double slight_gap = 10;
inline constexpr double move_by_gap_pu = same_distance;
inline constexpr double twin_distance = 0.01;
/// Gauss and Newton's method takes about three steps, and more just past the fold of a resonance.
inline constexpr int most_steps = 30;
inline constexpr double settled_distance = 1e-7;

}  // namespace tieline::solver::reading
