#pragma once

// What steers the search for a plan. None of it decides whether a plan cures: an AC solve does.

namespace tieline::solver::relief {

// Costs are in pu of power that units move.

/// For each pu of a setpoint or a shunt. They come first wherever they do anything.
inline constexpr double setpoint_cost = 0.1;
inline constexpr double shunt_cost = 0.01;
/// For each pu that is left of the relieved flow or voltage. So two units trade power while their factors differ by a
/// thousandth.
inline constexpr double excess_cost = 2e3;
inline constexpr double new_excess_cost = 1e6;
/// Other plants reach their limits on the way, so a forecast of a voltage tends to promise too much. A plan therefore
/// aims further, by a share of the way and at most so many pu, with those setpoints and shunts that cost less than
/// this.
inline constexpr double reserve_cost = 2;
inline constexpr double reserve_share = 0.5;
inline constexpr double most_reserve_pu = 0.008;
/// A setpoint or shunt that the voltage feels less than this, in pu for a pu, or as a share of the most felt, stays.
inline constexpr double least_lever_factor = 1e-3;
inline constexpr double least_lever_share = 0.01;

/// A flow's are shares of its limit, and a voltage's are in pu.
struct Margins {
  double aim = 0;     ///< How far inside its limit a plan aims. Up to twice that is near enough.
  double others = 0;  ///< The same for other limits, at first. A forecast that is out by less needs no second trial.
  double negligible = 0;  ///< A forecast may pass a bound by this.
  double least_gain = 0;  ///< That is worth a trial, if it does not cure.
  double worse = 0;       ///< A standing violation is listed if a plan adds this.
};
inline constexpr Margins flow_margins{
    .aim = 0.01, .others = 0.002, .negligible = 1e-4, .least_gain = 1e-3, .worse = 0.02};
inline constexpr Margins voltage_margins{
    .aim = 0.002, .others = 3e-4, .negligible = 1e-5, .least_gain = 1e-4, .worse = 0.005};
/// Nor is a further trial worth it for less than this share of what has been gained.
inline constexpr double least_further_gain = 0.05;
/// Forecasts are out by about this share of the excess, so the margins of other limits grow with that, up to so many
/// times.
inline constexpr double most_caution = 5;
inline constexpr double forecast_error = 0.03;

/// Margins only save a trial. Where they alone keep a plan from curing, they shrink to this share.
inline constexpr double thin_margin_share = 0.125;

/// Before each trial.
inline constexpr int most_rehearsals = 6;
/// A rehearsal does not see other areas bend, so it cures only this share of the aim inside the limit.
inline constexpr double rehearsal_doubt = 0.5;
inline constexpr int most_rehearsed_steps = 40;
/// A rehearsal has ended once a step is shorter, and no plant is further past a limit or a setpoint than the next.
inline constexpr double rehearsed_stride = 2e-5;
inline constexpr double least_rehearsed_breach_pu = 2e-5;
/// Factors are renewed when a step is more than this share of the one before.
inline constexpr double slow_contraction = 0.5;

inline constexpr int most_trials = 8;
/// Of those, the ones that gain nothing on the one before.
inline constexpr int most_overreaches = 2;
/// After so many that passed other limits, each next one is smaller.
inline constexpr int trials_at_full_size = 3;
/// Limits that are passed together tend to be held by the same move, so a few rows at a time are enough.
inline constexpr int most_rows_at_once = 12;
inline constexpr int most_row_rounds = 60;
/// Moves are whole multiples of this, in pu.
inline constexpr double moves_per_pu = 1e4;

}  // namespace tieline::solver::relief
