#pragma once

// What a base case makes of a root, and of the end of a curve.

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

/// A curve that gets this far may have been ended by tangled limits, and not by the load.
inline constexpr double nearly_whole_share = 0.9;

double rank_as_base_case(const Candidate& candidate);

/// At such voltages the losses that pass the headroom are those of a collapse, and only a lucky search finds the root.
bool has_sunk_past_headroom(const Candidate& root);

bool shows_nose(const Candidate& end);

/// Of the curve from no load. Limits and series capacitors also end it early where there is a solution, but its first
/// tangent then moves no X-node by over 0.06 pu.
bool starts_steeply(const CheckedPoint& unloaded);
/// It does, and ends before a tenth of the load.
bool is_overwhelmed(const CheckedPoint& unloaded, const Candidate& end);

/// The curve has shown a nose at which the voltages run away.
bool ends_steeply(const Candidate& end);

}  // namespace tieline::solver
