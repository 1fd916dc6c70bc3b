#pragma once

// How the way from a model and its readings to a state has changed, by release. Each new solve follows all of these.
// A stored state is rebuilt when it is read, by those of the release that solved it.

#include "base/federation.hpp"

namespace tieline::rule {

struct Since {
  Rules release;

  constexpr bool operator()(Rules solved_by) const { return solved_by >= release; }
};

/// Per-unit values, tolerances and the least impedance do not depend on the file's MVA base.
inline constexpr Since works_on_its_own_base{Rules::of_0_4};
/// A DC line runs at both ends or at neither.
inline constexpr Since joins_dc_terminals{Rules::of_0_4};
/// A unit at a reference bus shares the slack, whatever its output.
inline constexpr Since reference_unit_always_shares{Rules::of_0_4};
/// Parts are compared by the sum of |PD| and of what their units draw.
inline constexpr Since counts_load_by_size{Rules::of_0_4};
/// Of two equal parts, the one whose largest unit comes first wins.
inline constexpr Since breaks_ties_by_row{Rules::of_0_4};
/// A VMAX of 0 is no limit.
inline constexpr Since takes_vmax_of_zero_as_none{Rules::of_0_4};
/// A tie that is open at one end keeps the charging of the whole line.
inline constexpr Since charges_half_open_ties{Rules::of_0_4};
/// The stored state of an outage tells two roots apart.
inline constexpr Since always_sketches_flows{Rules::of_0_4};

/// A huge PMAX counts as a large one.
inline constexpr Since caps_slack_weights{Rules::of_0_5};

/// Load that an infeed at its bus hides still counts.
inline constexpr Since sums_netted_load{Rules::of_0_8};
/// A branch of no impedance under a switch's name bears that switch's limits.
inline constexpr Since keeps_rated_switches{Rules::of_0_8};
/// The pieces of a bus have the start, setpoint and reference of the whole.
inline constexpr Since sees_through_kept_switches{Rules::of_0_8};
/// A report has one row for each true bus, and the switches that schemes have moved.
inline constexpr Since merges_pieces_in_reports{Rules::of_0_8};
/// The far bus of a tie to a non-member is hidden, and draws nothing if the tie is idle.
inline constexpr Since hides_idle_outsiders{Rules::of_0_8};
/// A tap on a tie changes the whole circuit, which only its from end knows.
inline constexpr Since taps_whole_ties{Rules::of_0_8};
/// A scheme that only trips is still reported as a scheme.
inline constexpr Since keeps_tripping_schemes{Rules::of_0_8};
/// A scheme passes no reactive limit, and scales no load below zero.
inline constexpr Since bounds_what_schemes_set{Rules::of_0_8};
/// What a scheme sheds is split into load and generation, and is stored with the outage.
inline constexpr Since sheds_by_sign{Rules::of_0_8};
/// A device watches the network as the schemes have left it.
inline constexpr Since watches_follow_moves{Rules::of_0_8};
/// A plant with an endless reactive range divides its output among its units.
inline constexpr Since shares_unlimited_plants_by_unit{Rules::of_0_8};
/// Of limits with the same duration, only the lowest counts.
inline constexpr Since keeps_one_limit_a_rung{Rules::of_0_8};
/// An end whose limits are all too short-lived is judged by the longest.
inline constexpr Since falls_back_on_short_limits{Rules::of_0_8};

/// The pieces of a plant with an endless range take the share of the whole.
inline constexpr Since pools_unlimited_pieces{Rules::of_0_9};
/// An unrated switch that is kept as a branch still shorts the rated ones in its loop.
inline constexpr Since shorts_rated_switches{Rules::of_0_9};
/// A load or a unit that is cut off bears no part of what a scheme shares out.
inline constexpr Since shares_past_what_is_cut_off{Rules::of_0_9};
/// In a named model, a unit that holds no voltage and shares no slack keeps no island alive.
inline constexpr Since fixed_plants_carry_no_island{Rules::of_0_9};
/// A part that only non-members can feed is live.
inline constexpr Since outsiders_feed_pockets{Rules::of_0_9};

/// So is one whose own units are too small for it.
inline constexpr Since megawatts_make_pockets{Rules::of_0_10};
/// A bay with a closed tie is not cut off.
inline constexpr Since ties_reach_out_of_bays{Rules::of_0_10};
/// A converter whose far end is switched off runs alone, and no terminal leaves its bus.
inline constexpr Since converters_run_alone{Rules::of_0_10};
/// An amount is shared among the devices of its sign, and a move is never a loss.
inline constexpr Since shares_amounts_by_sign{Rules::of_0_10};
/// A boundary with no stated range gives a pocket only a multiple of its flow.
inline constexpr Since flows_bound_outsiders{Rules::of_0_10};
/// A unit that watches another island keeps none alive, and what is dark bears no part of what a scheme shares out.
inline constexpr Since islands_tell_what_is_live{Rules::of_0_10};

}  // namespace tieline::rule
