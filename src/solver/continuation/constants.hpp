#pragma once

// The tuned constants of the searches for base cases and hard outages.
// The tolerances that define a solved result are in area/network.hpp.

#include "solver/area/constants.hpp"
#include "solver/area/network.hpp"
#include "solver/continuation/work_budget.hpp"

namespace tieline::solver::continuation {

/// No step moves a voltage by more. Two roots that are nearer than this are told apart by the determinant's sign.
inline constexpr double longest_step = 0.1;
/// A small network can afford shorter steps.
inline constexpr double small_networks_step = 0.04;
/// A point counts as on the curve when its corrector is shorter than this part of the step that reached it.
inline constexpr double on_curve_share = 0.2;
/// The whole path counts as this far, so that a point is not near the curve if it is near only at another share.
inline constexpr double parameter_weight = 0.1;
/// A margin claims no more than this beyond the last state that held.
inline constexpr double margin_accuracy = 0.05;
/// The X-nodes move by less across its bracket, so that the same equivalents hold on both sides.
inline constexpr double nose_width = 0.01;
/// A point that shows where a nose lies has less mismatch at every X-node.
inline constexpr double held_mismatch_pu = 5e-3;
/// With more than this, a point past a nose may stand at the wrong limits.
inline constexpr double beyond_mismatch_pu = 0.1;
/// After a step past a suspected nose, the next goes this part of the way to it.
inline constexpr double approach_share = 0.85;
/// Past a nose at a limit, a large area's step ends this much of the share behind its start.
inline constexpr double past_a_corner = 0.02;
/// A leg of the trace ends after this many steps. Ten is the most seen on real networks.
inline constexpr int most_steps = 60;
/// One that takes more than this in a large area is going round a switchback again and again, for seconds.
inline constexpr int most_steps_of_a_large_area = 24;
/// Newton's method needs two or three steps to correct a point. More show that the predictor went too far.
inline constexpr int most_corrections = 8;

/// Two check points that are so equally far from the curve are one, and the continuation has gone round in a circle.
inline constexpr double same_distance_share = 1e-3;

/// A step in lockstep moves a voltage by this much at most, and the share by this much.
inline constexpr double lockstep_step = 0.03;
inline constexpr double lockstep_share = 0.25;
/// Where the voltages run away, no limit is left to meet and the curve is all but straight in ln V. A step may then
/// move them by this part of their excess over the highest plausible, and reaches 20 pu in forty exchanges.
inline constexpr double runaway_step = 0.2;
/// Past this they rise without bound, and the fallback needs the exchanges that are left.
inline constexpr double highest_followed_vm_pu = 250;
/// It must end nearer to the curve than this part of its length.
inline constexpr double lockstep_bend = 0.1;
/// A limit that lies further behind than this part of a step shows that the steps are too long to find it.
inline constexpr double longest_step_back = 0.25;
/// So often on one stretch, it stops for a few exchanges to find the plants' true limit states.
inline constexpr int most_settlings = 2;
/// A step that is this part of the longest, and turns the tangent round, has passed a nose. Without the turn it takes
/// the square of this, since the step may have crossed to a branch that passes close by.
inline constexpr double nose_scale = 1.0 / 16;
inline constexpr double shortest_lockstep_scale = 1e-5;
/// The most share for which the distance of a turn's two sides from the curve may stand. Limits that are reached within
/// so much of each other may be taken in the wrong order.
inline constexpr double largest_turn_error = 1e-3;
/// A step ends this far past the slack at which a unit reaches a limit, so that the next has the right slope.
inline constexpr double past_a_bend = 1e-7;
/// In a state that is no further off, the plants stand at the limits of the curve.
inline constexpr double exact_state_pu = 1e-5;
/// The last state that held lies this far before a nose, where Newton's method still converges quickly.
inline constexpr double last_state_clearance = 0.01;
/// Just past a nose, a switchback is looked for.
inline constexpr double switchback_share = 0.002;
/// It tries this many sets of limit states at a time, the nearest first.
inline constexpr int switchback_breadth = 12;
inline constexpr int switchback_exchanges = 32;
/// The limit rules have a band, so a nose that is this near the whole outage may as well lie just beyond it.
inline constexpr double doubtful_share = 1e-4;

/// Rounds of switching inside one step, all together and then one plant at a time.
inline constexpr int joint_switching_rounds = 10;
inline constexpr int most_switching_rounds = 24;
/// Another limit state carries the curve past a nose only if the voltages jump by less than this.
inline constexpr double longest_switchback = 0.03;
/// The limit states that a base case tries there. A large area tries them only where its tangent is too flat for a
/// nose.
inline constexpr int switchback_regimes = 12;
inline constexpr int small_areas_switchback_regimes = 60;
inline constexpr double flat_tangent = 0.1;
/// A turn with a flatter tangent is searched for a switchback in a network of any size.
inline constexpr double steep_tangent = 0.25;
/// One whose tangent moves no voltage by this much over the whole outage is searched further.
inline constexpr double least_believed_tangent = 0.02;
/// On a steeper curve, the residuals that a predictor leaves can outweigh the Jacobian in its weakest direction.
inline constexpr double vertical_speed = 50;
/// Most solves end within this many exchanges, sooner if other areas' plants may go from one limit to the other in one.
inline constexpr int free_switching_exchanges = 4;
/// A smaller error in the units' response to the slack is left to the next step's corrector.
inline constexpr double negligible_generation_pu = 1e-4;

/// An area that answers a base case keeps its factors until the state is this far from where they were taken. Older
/// ones slow Newton's method by an exchange, which takes longer than to renew them.
inline constexpr double answerer_refactor_distance = 1e-4;
/// An answering area of a large island that moves less than this follows no curve.
inline constexpr double short_move = 0.03;
/// Kept factors must shrink the corrector to this part with each step.
inline constexpr double least_contraction = 0.2;

/// Near a nose a small mismatch stands for a large error, so the next step is bounded as well: of an area's buses, and
/// of the X-nodes.
inline constexpr double last_interior_step = 1e-6;
inline constexpr double last_boundary_step = 3e-6;
/// The slack may move this many times as far. Where losses take nearly all that its unit adds, no X-node shows its
/// error.
inline constexpr double slack_per_step = 10;
inline constexpr double base_tie_tolerance_pu = 5e-7;
inline constexpr double outage_tie_tolerance_pu = 1e-5;

/// Among several roots, one with all voltages this close to 1 pu ends the search.
inline constexpr double ordinary_deviation_pu = 0.12;
/// A small network's base case also looks for another root if a bus has fallen below this, and prefers the root that
/// is least far below. The areas tell that in steps of the second.
inline constexpr double lowest_usual_vm_pu = 0.95;
inline constexpr double sag_step_pu = 0.02;
/// Beyond a nose, a root with such a low voltage counts as this much further from 1 pu.
inline constexpr double sunk_root_pu = 2 * ordinary_deviation_pu;
/// Across limit states the determinant's sign says little, so it decides only between roots whose voltages are this
/// near.
inline constexpr double twin_roots_pu = 0.03;

/// An area sends the directions in which its Jacobian has changed the boundary step by more than this part.
inline constexpr double negligible_update = 0.1;
/// It adds the directions of this many of its last steps, so that the iteration gains as a Krylov method does.
inline constexpr int remembered_steps = 8;
/// It leaves out those along which the step has changed by less than this, as is so in most distant areas.
inline constexpr double negligible_along_a_step = 0.03;
/// A plant beside a short tie changes the Jacobian by more than this when it switches. What an update misses of that
/// would outweigh the whole rest of the area.
inline constexpr double stiffest_update_pu = 100;
/// A whole Jacobian has the driver reduce the boundary system again, which costs more than an update of this rank.
inline constexpr int affordable_rank = 32;
/// The updates of many areas add up. Past this rank in all, they may cost more than to reduce the sums afresh.
inline constexpr int most_rank_always_updated = 4 * affordable_rank;
/// An area with up to this many X-nodes can afford an update in every direction, which is as good as a whole Jacobian.
inline constexpr int most_x_nodes_of_a_full_update = 24;
/// With fewer X-nodes, a base case sends a new Jacobian however little it has moved.
inline constexpr int fewest_x_nodes_to_keep = 12;

/// The fallback gives Newton's method up after this many steps that bring no progress: from its start, from which it
/// may wander before it converges, and after a switch.
inline constexpr int first_patience = 12;
inline constexpr int patience = 3;
/// It gives switching up after this many solves in a row that fail, or that find nothing new.
inline constexpr int most_failures = 3;
/// Most drawn starts that lead to no root fail within a few exchanges, and one that meets a true collapse takes about
/// fifty. So an attempt draws anew until it has used this many: if there is no verdict without a root, and if there is.
inline constexpr int drawing_exchanges = 64;
inline constexpr int brief_drawing_exchanges = 24;
/// A brief search for a root beyond a nose, or for one with less sag, takes no more than this.
inline constexpr int brief_search_exchanges = 40;
/// A full one beyond a nose takes no more than this. At a true collapse the drawn curves would use up any budget.
inline constexpr int search_exchanges = 64;
/// Only the end of a curve from a drawn start counts, so its steps are long. It is given up after this many.
inline constexpr double pivoting_step = 0.05;
inline constexpr int most_pivoting_steps = 60;
/// Two points from which Newton's step ends this near are taken for the same.
inline constexpr double same_place = 1e-4;
/// No path gets anywhere in steps that are shorter than this.
inline constexpr double shortest_radius = 1e-3;

/// An island is solved again each time that another, which the outage also reaches, is found to collapse sooner.
inline constexpr int most_solves_of_an_island = 4;

/// Exchanges in a row, for an outage's curve and its links.
inline constexpr int curve_exchanges = 300;
/// For a base case with few ties, and its fallback.
inline constexpr int lockstep_exchanges = 188;
/// Of the fallback, side by side.
inline constexpr int switching_attempts = 16;
/// The first from each start are a central solver's: with the equations divided or not, and with the plants in the
/// start's limit states or all holding their voltages.
inline constexpr int textbook_attempts = 4;

/// What a question costs, within a factor of two or three: for each area that moves, for each of its buses, and for the
/// boundary system.
inline constexpr double area_cpu_us = 100;
inline constexpr double bus_cpu_us = 1;
inline constexpr double x_node_pair_cpu_us = 0.03;
/// About what a question and its answer take in lockstep, for each X-node of an area and each pair of them.
inline constexpr int x_node_bytes = 100;
inline constexpr int x_node_pair_bytes = 16;
/// Past this, an outage is undetermined. Its areas work side by side, so that takes under half of a cycle.
inline constexpr Work outage_work{.cpu_us = 40'000'000, .bytes = 100'000'000};
/// An outage that has had more is in a search, which the deadline ends first.
inline constexpr int ordinary_questions = 40;
/// At a true nose there is no end of limit states to try, so each search has an extent: of those near the nose, and of
/// those that are drawn to find a root beyond it. A network of a few dozen buses runs out of exchanges first.
inline constexpr Extent switchback_extent{.buses = 160'000, .bytes = 16'000'000};
inline constexpr Extent search_extent{.buses = 80'000, .bytes = 16'000'000};
/// A nose at which no voltage moves is more likely a switchback, so the first search goes further there.
inline constexpr Extent flat_switchback_extent{.buses = 480'000, .bytes = 48'000'000};
/// For each curve of a base case, and half as many for a direct start. Most end within a dozen, but not near a nose.
inline constexpr int base_path_exchanges = 56;
/// A base case that has taken this many with no solution may have none. Its later searches then begin beside it.
inline constexpr int doubtful_base_exchanges = 16;
/// With few ties, those that turn out not to be needed cost little.
inline constexpr int doubtful_exchanges_with_few_ties = 12;
/// A small network's fallback has at least this many, for its rounds of switching and its draws.
inline constexpr int base_fallback_exchanges = 80;
/// The hard outages that leave a batch together form this many groups, of which each takes one thread. A group has this
/// many under way at a time, since each holds a few factorisations of its owner's area.
inline constexpr int hard_outage_groups = 8;
inline constexpr int group_window = 3;
inline constexpr int modest_group_window = 12;
inline constexpr int small_group_window = 32;
/// A replica runs only a few groups at once, and a modest area's collapse can hold one for a hundred exchanges. So
/// there this many outages share a group, and leave room for those that leave their batches later.
inline constexpr int modest_group_fill = 8;
/// A search's points grow with the square of the ties. With more than this in all, a modest area groups as a large one:
/// outages that are under way together add up their memory.
inline constexpr std::size_t most_ties_of_wide_groups = 32;
/// With up to this many ties in all, the work of a small area's search does not matter.
inline constexpr int small_network_ties = 100;
/// Lockstep and pivoting take two exchanges for each limit, so among more plants than this they get nowhere. Another
/// area does not tell how many it has, and counts as one for each of its ties if it has any.
inline constexpr int most_plants_of_a_wide_search = 200;

}  // namespace tieline::solver::continuation

namespace tieline::solver::relaxation {

/// The most that a step moves a voltage which the driver sees. Only the end counts, so that is far.
inline constexpr double longest_step = 2 * continuation::longest_step;
/// It gives up when its long steps outnumber its short ones by this, as they soon do where there is no solution.
inline constexpr int most_long_steps = 10;
/// It takes about 15 exchanges, and over 40 in one tangled network of 500.
inline constexpr int most_exchanges = 80;
/// So many plants are tried as the one that holds its voltage, side by side. A plant is the likelier to be between its
/// limits the wider they are.
inline constexpr int most_trials = 36;
/// Where small plants are left, more rounds follow while the best trial lacks under this part of what the last did.
inline constexpr int most_rounds_of_trials = 6;
inline constexpr double nearer_lack = 0.9;
/// Narrowing droops begin at 0.0125 pu, since wider ones leave a weak network too little support, and end at 1e-4 pu.
/// One that Newton's method has not followed in so many steps is too narrow to smooth the stairs.
inline constexpr int first_narrowing = 2;
inline constexpr int last_narrowing = 9;
inline constexpr int steps_of_a_narrowing = 5;
/// So many can all reach their limits within the bracket of one nose.
inline constexpr int few_plants = 3;

}  // namespace tieline::solver::relaxation
