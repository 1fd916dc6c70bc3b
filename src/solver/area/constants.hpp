#pragma once

// The tuned constants that an area's equations share with the curves of continuation/constants.hpp.

namespace tieline::solver::continuation {

/// An angle across a line bends the equations a third as much as a magnitude does.
inline constexpr double angle_weight = 1.0 / 3;
/// A start from which the tangent moves a voltage further than this is no guide to a base case.
inline constexpr double farthest_start = 0.4;
/// Factors are kept until the state is this far from where they were taken, where their tangents decide a verdict.
inline constexpr double driver_refactor_distance = 3e-3;
/// In an outage, a change is passed on up the tree of the factors until it alters no step by this part. An X-node's own
/// surroundings count as the second.
inline constexpr double kept_row_error = 0.01;
inline constexpr double least_path_impedance_pu = 0.25;
/// The equations also have roots at which a bus is all but short-circuited, or at several times its rating. They count
/// only where the curve leads to them.
inline constexpr double lowest_plausible_vm_pu = 0.25;
inline constexpr double highest_plausible_vm_pu = 1.5;
/// A bus gave way if it moves at least this part as fast as the fastest one at the nose, and has moved this far.
inline constexpr double giving_way_share = 0.5;
inline constexpr double giving_way_distance = 0.02;
inline constexpr int most_weak_buses = 10;
/// A nose is bracketed to this share of the outage. The middle is then good to 0.05, with room for the equivalents.
inline constexpr double margin_resolution = 0.08;
/// An area judges a change as if the rest of the interconnection were this weak at each X-node, which errs toward
/// sending more.
inline constexpr double weak_surroundings_pu = 2;

/// Up to this many buses in the driver's area, and with few ties, the work of a search does not matter.
inline constexpr int small_area_buses = 100;
/// Up to this many buses, it can still afford to go from limit to limit among any number of plants.
inline constexpr int modest_area_buses = 1500;
/// An area with up to this many buses makes all its factors anew whenever it needs any.
inline constexpr int cheaply_factored_buses = 500;

}  // namespace tieline::solver::continuation
