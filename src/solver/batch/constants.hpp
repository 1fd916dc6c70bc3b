#pragma once

// The tuned constants of the batch solver and its linear bound.
// The tolerances that define a solved result are in area/network.hpp.

#include "solver/area/network.hpp"

namespace tieline::solver::batch {

// One area's iteration.

/// An outage that needs more is far enough from the base factors for the general path to be cheaper.
inline constexpr int most_iterations = 40;
/// A case has failed when its residual has not fallen for this many iterations.
inline constexpr int patience = 6;
/// At a calm bus, single precision rounds a mismatch by at most this, which is taken off the tolerance.
inline constexpr double sweep_rounding_pu = 1e-6;
inline constexpr double sweep_tolerance_pu = interior_tolerance_pu - sweep_rounding_pu;
/// No bus is calm whose squared voltage has changed by more than the first share of itself, or that has moved against a
/// neighbour by more than the second. So no line at a calm bus has turned by 0.1 rad.
inline constexpr double calm_growth = 0.1;
inline constexpr double calm_across = 0.09;
/// A case that the base factors solve in so many iterations has bent little, and has turned no line far.
inline constexpr int straight_iterations = 4;
/// No step takes a residual, or an outage's curvature, from this to the tolerance.
inline constexpr double draft_residual_pu = 3e-3;
/// A weak case is rounded this much more finely.
inline constexpr double weak_fineness = 8;
/// Switching all regulators together is quick, but can cycle. After this many rounds, only the worst one switches.
inline constexpr int joint_rounds = 8;
/// The step is then taken as it is, and the next iteration goes on switching.
inline constexpr int most_rounds = 20;
/// Past a fold every plant switches the wrong way, and hundreds follow. With this many switched, one case in a thousand
/// comes back.
inline constexpr int most_switches_past_fold = 48;
/// An outage with more lines and units takes the general path. Its dense equations have up to four rows for each.
inline constexpr std::size_t most_elements = 64;
/// A batch is halved until those of its outages that the lanes may take have no more. It keeps the response of each
/// one's rows to every other's, which is then some 30 MB.
inline constexpr std::size_t most_elements_in_a_batch = 512;
/// The cubes of the sizes of a case's dense factorisations may add up to this, which is some 20 ms.
inline constexpr double most_dense_work = 1e9;
/// The most that the residuals may still move a tie flow, times its weight. No mismatch shows that part, and a read,
/// which solves the area exactly, adds it to the flow.
inline constexpr double pending_flow_pu = 2e-5;
/// An owner's voltages are large, so they are kept only if a tie flow has changed by this much. Most outages of a long
/// list hardly reach the other areas, and close in one exchange.
inline constexpr double far_reaching_pu = 0.1;
/// The strain of a lost unit is not computed. It is taken as this much for each pu of its power.
inline constexpr double strain_by_power = 0.003;
/// In a smaller area, a group is solved before a spare thread has woken for it.
inline constexpr int fewest_nodes_for_spare_threads = 500;
/// An outage's curvature is the residuals of so many iterations. Later ones are less than a snapshot changes it by.
inline constexpr int curvature_iterations = 2;
/// It has those above this share of the largest, up to a kilobyte of them. Four times as many save 3% of the
/// iterations.
inline constexpr float curvature_share = 0.003F;
inline constexpr float least_curvature_pu = interior_tolerance_pu / 3;
inline constexpr int most_curvature_terms = 128;

// Staying on the upper branch of the curve.

/// A voltage beyond these shares of its base value sends the outage to the general path.
inline constexpr double deepest_sag = 0.7;
inline constexpr double highest_swell = 1.2;
/// So does a fall of this much over m - 1/2, where m is the bus's magnification. A load stands about 0.25 / (m - 1/2)
/// above the nose of its feeder, whatever its power factor.
inline constexpr double sag_toward_nose_pu = 0.2;
/// At a weak bus, small residuals can end a case on its way to a nose that it would pass. Its first step goes half of
/// that way.
inline constexpr double weak_sag_toward_nose_pu = 0.14;
/// Below this voltage, so does a fall to this share, since limits that the outage reaches bring the nose nearer.
inline constexpr double lowest_vm_pu = 0.7;
inline constexpr double slight_sag = 0.95;
/// A plant counts as switching if it moves by this share of its distance from a limit, and is within so many lines of a
/// series capacitor.
inline constexpr double near_limit_share = 0.25;
inline constexpr int lines_to_a_capacitor = 2;
/// Any other counts if it moves by this share, and so far that its limit could shift a voltage by the second.
inline constexpr double plain_near_limit_share = 0.75;
inline constexpr double notable_shift_pu = 0.0025;
/// The doubts of contrary_lines.hpp. Every turn that was missed behind a resistance had an E of over 3 K.
inline constexpr double resistive_doubt = 10;
/// The first stands for a capacitor that cancels three quarters of its path, which a winding's negative reactance
/// seldom does. The second is added for each pu by which a plant's voltage has moved.
inline constexpr double least_capacitor_doubt = 1.0 / 3;
inline constexpr double capacitor_doubt_by_move = 20;
/// Plants that fail with this doubt may take their area toward a resonance as they switch. So may lost lines, if
/// capacitors make up the second share of the way round them.
inline constexpr double resonance_doubt = 10;
inline constexpr double least_resonant_share = 0.2;
/// An area says that it holds a voltage if some plant is this far from both its limits.
inline constexpr double firm_room_pu = 200 * interior_tolerance_pu;
/// A dark island drifts with the steps. Its lost line's current is added to the live end's and taken out again, which
/// would round that bus's residual away if the drift had no bound.
inline constexpr double wildest_dark_vm_pu = 10;

// A ladder.

/// A rung is near enough to its root after a step this short, with no larger residual than the second.
inline constexpr float rung_step_pu = 1e-4F;
inline constexpr double rung_residual_pu = 1e-2;
/// The most that a voltage's second difference may be, as a share of its base value. It is half of the narrowest turn
/// that a link must see.
inline constexpr float largest_rung_bend = 0.005F;
/// For one outage. The general path takes as long as about ten.
inline constexpr int most_ladders = 4;

// Weak cases, in which a small residual stands for a large error of voltage.

/// By how much the base factors understate the steps: past the first a case is weak, and past the second the rounding
/// of the X-nodes would show in its voltages.
inline constexpr double weak_steps = 3;
inline constexpr double weakest_steps = 6;
/// Below this it will not be weak in the next snapshot either, unless that has changed so much that its steps show it.
inline constexpr double firm_steps = 2;
/// After a sag to this share, the base factors understate every error.
inline constexpr double weak_sag = 0.9;
/// Buses of sound networks, even heavily loaded ones, have magnifications under this.
inline constexpr double weak_magnification = 4;
/// An outage that moves no weak bus by this much leaves only a small part of that as an error.
inline constexpr double felt_pu = 3e-4;
/// Without this share of an area's voltage support, its equivalent hides that the voltages may be all but free to
/// drift.
inline constexpr double weak_loss_of_support = 0.75;
/// A weak case goes on toward this. Rounding may keep it away, so a few passes within the tolerance will do as well.
inline constexpr double weak_aim_pu = interior_tolerance_pu / 100;
inline constexpr int most_passes = 5;
/// In an area with a high impedance, a case goes on until its step is this short.
inline constexpr float last_step_pu = 1e-5F;
/// In any other, so does a case that takes many iterations. What is left is seldom as long as the last step.
inline constexpr float last_bent_step_pu = 5e-5F;
/// One step seldom takes a larger residual within the tolerance.
inline constexpr double nearly_solved_pu = 10 * interior_tolerance_pu;

// The exchanges.

/// The general path needs the rest of an outage's budget.
inline constexpr int most_exchanges = 12;
/// An outage leaves as soon as its gap would have to shrink faster than this in each exchange that remains.
inline constexpr double best_gain = 3;
/// Limits in other areas give the gap about as many slow directions.
inline constexpr int anderson_depth = 8;
/// The owner asks for proposals after a first gap of this size, which curvature alone seldom leaves, or after a later
/// one that has gained less than `best_gain` and is still above the second.
inline constexpr double slow_first_gap_pu = 0.02;
inline constexpr double slow_gap_pu = 2e-3;
/// So it does for a gap that is too wide to close, and has gained less than the second.
inline constexpr double stalled_gap_pu = tie_tolerance_pu / 2;
inline constexpr double stalled_gain = 1.5;
/// It asks the areas that have this much of the gap.
inline constexpr double asked_share_of_gap = 0.02;
/// A proposal is no better than the tolerance of its solve, so below this the area's answer stands.
inline constexpr double least_proposal_pu = 2 * interior_tolerance_pu;
/// A stiff plant magnifies their rounding, so they are finer than answers.
inline constexpr double proposal_quantum_pu = 1e-6;
/// An outage that takes this many exchanges is weak in the other areas, where the owner's steps cannot show it.
inline constexpr int slow_exchanges = 4;
/// The flows of an X-node with a higher impedance are rounded and solved more finely, in proportion.
inline constexpr double firm_impedance_pu = 0.25;
/// Past this, the ordinary tolerances and rounding could add up to 1e-4 pu of voltage, so the outage is loose.
inline constexpr double loose_impedance_pu = 0.5;
/// The X-nodes' weights come from the base case. An outage that leaves one behind this much more, as on a feeder's
/// reserve cable, could hide a large error in the rounding of the flows, so it takes the general path.
inline constexpr double most_added_impedance_pu = 2;
/// The most that the remaining mismatches may still move an X-node, by the base equivalents. Those understate the error
/// of a weak outage.
inline constexpr double voltage_tolerance_pu = 1.5e-5;
inline constexpr double weak_voltage_tolerance_pu = 2e-6;
/// The same for the owner's buses, by its corrected factors.
inline constexpr double bus_tolerance_pu = 2.5e-5;

}  // namespace tieline::solver::batch

namespace tieline::solver::bound {

/// The form keeps every bus's |a| within the first, and every line's |d| within the second.
inline constexpr double most_rise = 0.01;
inline constexpr double most_across = 0.03;
/// At least exp(2 most_rise + most_across), by which the whole remainder can exceed its second-order part.
inline constexpr double higher_orders = 1.06;
/// A bus with less margin is checked by itself, since its weight would rule the form.
inline constexpr double least_rise = 0.003;
/// Units that reach or leave PMAX or PMIN may add this to a mismatch or a pending flow.
inline constexpr double bent_slack_pu = 5e-7;
/// To first order, a plant may pass a limit by this, as it may in the base solution.
inline constexpr double past_limit_pu = 5e-7;
/// A question is not tried if its half ties alone would add this much to the form.
inline constexpr double hopeless_form = 2;
/// A voltage has no remainder, so a plant at a limit may pass its setpoint by as much as an evaluation would leave
/// unswitched, on the scale of its output. The base solution has such plants.
inline constexpr double past_set_point_pu = interior_tolerance_pu / 2;
/// What the remainder and the base solution's own mismatches may take of the tolerances.
inline constexpr double mismatch_pu = interior_tolerance_pu - bent_slack_pu - past_limit_pu;
inline constexpr double pending_flow_pu = batch::pending_flow_pu - bent_slack_pu;
/// No X-node's magnitude, or angle against the others, may move further, nor the slack turn a bus further.
inline constexpr double most_input = 0.01;
/// The responses are in single precision, and these are estimates of what that costs: the error of a step over the
/// largest input, the part by which the form's diagonal is raised, and the error of a response past which nothing is
/// proved. Real networks have up to about half of the first.
inline constexpr double step_rounding = 2e-6;
inline constexpr double form_rounding = 3e-5;
inline constexpr double response_error = 1e-4;

// A later question, against the state that was evaluated for an earlier one.

/// It may change no bus's a, no line's flow, no plant's output and no angle by more. Limits within that reach of the
/// evaluated state are judged one by one.
inline constexpr double most_later_rise = 2e-4;
inline constexpr double most_later_flow_pu = 3e-3;
inline constexpr double most_later_output_pu = 2e-3;
inline constexpr double most_later_step = 1e-3;

}  // namespace tieline::solver::bound
