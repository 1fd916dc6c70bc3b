"""An outage's verdict is right, whatever the cut, the list and the snapshots before."""

import lzma
import re
import shutil
import subprocess
import tarfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from deployment import Deployment
from open_bugs import open_bug, promised
from steps import publish
from verdicts import (
    NETWORKS,
    OUTAGE,
    PUBLIC_CASES,
    check_repeatedly,
    claims_nothing,
    collapses_at,
    is_solved_at,
    public_case,
    scaled,
)

from harness.checker import Assessment
from harness.replica import Refused

KEPT_CASE = Path(__file__).parents[1] / "solver/cases/base-solution-past-a-fold/5016510.m"
LOST_UNIT = "generator-10"
ALL_OUTAGES = [f"branch-{row}" for row in range(1, 22)] + [f"generator-{row}" for row in range(1, 14)]


def verdict(program, folder, outages):
    folder.mkdir()
    shutil.copy(KEPT_CASE, folder / "case.m")
    rows = "".join(f"{name},{name.replace('-', ',')}\n" for name in outages)
    (folder / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    with Deployment(program, folder, folder, "--replicas", 1, "--slack", "reference").running() as federation:
        return publish(federation, 1).outages[LOST_UNIT]["reason"]


def test_an_outage_that_is_solved_alone_is_no_collapse_among_others(program, tmp_path):
    """Where the curve leaves the upper branch and an ordinary legal state exists, that state is the answer."""
    alone, among = verdict(program, tmp_path / "alone", [LOST_UNIT]), verdict(program, tmp_path / "among", ALL_OUTAGES)
    promised("collapse" not in (alone, among), f"{alone or 'solved'} alone, and {among or 'solved'} among others")


STRAINED_SPAN_PU = (0.905, 1.094)
"""By plain Newton, and by the central continuation."""


def with_little_reactive_reserve():
    case = scaled(scaled(public_case("case3120sp", "case3120sp-strained"), "bus", qd=1.135), "gen", pmax=2)
    return replace(case, gen=case.gen | {"qmax": np.maximum(case.gen["qmax"] / 1.462135375, case.gen["qmin"])})


def is_right(assessment):
    return claims_nothing(assessment, OUTAGE) or is_solved_at(assessment, OUTAGE, STRAINED_SPAN_PU)


def test_the_loss_of_a_line_is_no_collapse_from_the_first_snapshot_on(program, tmp_path):
    """An outage that has a solution is no `collapse`, whichever snapshots came before."""
    check_repeatedly(program, with_little_reactive_reserve(), [("branch", 54)], tmp_path, is_right)


def test_the_loss_of_a_unit_behind_series_capacitors_is_solved(program, tmp_path):
    """An outage that the central continuation solves is solved.

    The network is that of `solve_study --random 81001530 1 --more-buses 250 --write`.
    """
    (tmp_path / "case.m").write_bytes(lzma.decompress((NETWORKS / "81001530.m.xz").read_bytes()))
    rows = "".join(f"generator-{row},generator,{row}\n" for row in range(1, 144))
    (tmp_path / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    options = "--replicas", 1, "--slack", "reference", "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outage = publish(federation, 1).outages["generator-77"]
        promised(outage["status"] == "solved", outage)


SPAN_PU = (0.946, 1.106)
"""By plain Newton, and by Tieline where no series capacitor is a tie."""


def test_the_loss_of_a_line_is_solved_with_series_capacitors_as_ties(program, tmp_path):
    """No result depends on where the borders are."""
    case = public_case("case3120sp", "case3120sp-capacitors")
    check_repeatedly(program, case, [("branch", 197)], tmp_path, lambda each: is_solved_at(each, OUTAGE, SPAN_PU))


# Verdicts, margins and roots are those of the central continuation.
#
# networks/random.tar.xz has what `solve_study --random SEED 1 --write` gives, from 84000000 on with `--more-buses 250`.

# Plain Newton ends 0.05 pu higher in the first, where no plant holds a voltage and less load lowers them all.
OUTAGE_SPANS_PU = {80685945: {"generator-1": (0.941, 1.029)}, 84000248: {"busbar-325": (0.995, 1.086)}}
MARGINS = {84000273: {"branch-79": 0.713, "branch-82": 0.795, "busbar-163": 0.599}}


def faults(program, seed, study):
    case = (study / "case.m").read_text()
    options = ["--slack", "reference" if "% slack: reference" in case else "shared"]
    options += ["--no-q-limits"] * ("% q_limits: 0" in case)
    with Deployment(program, study, study, "--replicas", 1, "--deadline", 300, *options).running() as federation:
        outcome = federation.decide(1)
        if outcome["reason"] == "diverged":
            yield "a solvable base case is refused"
            return
        assessment = Assessment(federation.replicas, 1)
        for is_right, answers in ((is_solved_at, OUTAGE_SPANS_PU), (collapses_at, MARGINS)):
            for outage, answer in answers.get(seed, {}).items():
                if not claims_nothing(assessment, outage) and not is_right(assessment, outage, answer):
                    yield f"{outage} should give {answer}, not {assessment.outages[outage]}"


@pytest.mark.parametrize("seed", [*OUTAGE_SPANS_PU, *MARGINS])
def test_no_verdict_is_wrong(program, tmp_path, seed):
    with tarfile.open(NETWORKS / "random.tar.xz") as archive:
        archive.extractall(tmp_path)
    found = list(faults(program, seed, tmp_path / str(seed)))
    promised(not found, found)


def test_a_loop_whose_reactances_cancel_is_refused_by_name(program, tmp_path):
    with tarfile.open(NETWORKS / "random.tar.xz") as archive:
        archive.extractall(tmp_path)
    with pytest.raises(Refused, match=r"the reactances of branches 5, 6, 7, .* cancel round a loop"):
        list(faults(program, 65100904, tmp_path / "65100904"))


def is_published_at(program, folder, kept_case, outage, span_pu, judge=is_solved_at):
    """`outage` has the rows of the branches that are lost."""
    shutil.copy(Path(__file__).parents[1] / "solver/cases" / kept_case, folder / "case.m")
    (folder / "contingencies.csv").write_text("id,kind,element\n" + "".join(f"lost,branch,{row}\n" for row in outage))
    with Deployment(program, folder, folder, "--replicas", 1, "--no-q-limits").running() as federation:
        return judge(publish(federation, 1), "lost", span_pu)


def test_no_outage_is_solved_below_a_twin_that_is_implausible(program, tmp_path):
    """A bus at 0.598 pu falls by 1.9 times a rise of the setpoints. Its twin on the upper branch is at 1.83 pu."""

    def is_twin_or_undetermined(assessment, outage, highest_pu):
        if claims_nothing(assessment, outage):
            return True
        voltages = [bus["vm_pu"] or 0 for area in assessment.areas_after(outage) for bus in area["buses"]]
        return abs(max(voltages) - highest_pu) < 0.01

    kept_case = "shortfall-only-at-another-root/311718.m"
    assert is_published_at(program, tmp_path, kept_case, [19], 1.83, is_twin_or_undetermined)


def test_an_upper_root_is_published_though_a_bus_falls_beside_a_capacitor(program, tmp_path):
    """A bus at 1.03 pu falls as the setpoints rise, yet the root unloads to flat voltages with no nose."""
    kept_case = "base-case-at-an-overvoltage/170098126.m"
    assert is_published_at(program, tmp_path, kept_case, [9, 11, 14, 17], (1.011, 1.039))


@pytest.mark.parametrize(
    "options",
    [
        pytest.param("2393 1 --narrow-ranges --idle-buses 120", id="a root beyond a nose is missed"),
        pytest.param("320007158 1 --only branch-8", id="an outage ends in another legal state"),
        pytest.param("421041995 1 --only branch-10", id="an outage ends far from its connected state"),
        pytest.param("411006210 1 --only branch-32", id="an outage ends in a state that is not ordinary"),
        pytest.param("421179051 1 --only generator-14", id="a collapse is called a shortfall"),
    ],
)
def test_the_audit_finds_no_fault(program, options):
    command = [program.path.with_name("solve_study"), "--random", *options.split()]
    audit = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "solved by both" in audit.stdout, audit.stderr
    promised("FAULT" not in audit.stdout, audit.stdout)


# Verdicts on random networks that the oracle's exact curve contradicts.


def audit(program, seed, *options):
    return audit_study(program, "--random", str(seed), "1", *options)


def audit_study(program, *arguments):
    command = [program.path.with_name("solve_study"), *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "solved by both" in result.stdout, result.stderr
    promised("FAULT" not in result.stdout, result.stdout)
    return result.stdout


def test_a_margin_is_the_first_turn_in_any_island(program):
    """One island turns at 0.029 and has another state beyond. The other collapses at 0.149."""
    audit(program, 710010581, "--only", "busbar-1")


def test_a_connected_state_is_the_curves_end(program):
    """Five plants switch on the way, and another legal state lies 0.0012 pu from the end."""
    audit(program, 710013682, "--only", "branch-29")


def test_the_last_plants_limit_ends_the_curve_however_little_it_is_passed(program):
    """Its output moves by 6e-5 pu over the whole outage, and reaches QMAX at 0.973."""
    audit(program, 851001933, "--narrow-ranges", "--only", "branch-5")


def test_no_link_passes_a_nose_while_a_plant_is_briefly_at_its_limit(program):
    """Bus 2 holds its voltage at both ends. Between them it dips by 0.015 pu, and the feeder behind it turns."""
    audit_study(program, NETWORKS / "nose-in-a-dip", "--no-lanes", "--audit", "all")


def test_no_span_passes_a_dip_that_its_short_step_back_does_not_reach(program):
    """A neighbour's plant lets bus 2 fall by 0.005 pu, and the feeder turns at 0.240. A second nose follows."""
    audit_study(program, NETWORKS / "shallow-dip-margin", "--audit", "all")


def test_no_path_passes_a_nose_in_a_shallow_dip(program):
    """The feeder turns once bus 2 has fallen by 0.004 pu, at a share of 0.439."""
    audit_study(program, NETWORKS / "shallow-dip-connected", "--audit", "all")


def test_no_path_passes_a_nose_that_only_the_boundary_system_shows(program):
    """The feeder is a tie, so neither of its areas is weak while the X-nodes are held."""
    audit_study(program, NETWORKS / "shallow-dip-at-a-weak-tie", "--audit", "all")


def test_the_fast_path_trusts_no_plant_whose_stiffness_the_outage_nearly_takes(program):
    """At the base voltages 4% of its dQ/dV is left. On the curve it is negative, so its limit is a turn."""
    audit(program, 800111890, "--narrow-ranges", "--only", "branch-4")


@pytest.mark.parametrize(
    "name",
    [
        "dip-at-own-middle-plant",
        "dip-at-neighbours-middle-plant",
        "turn-at-own-middle-plant",
        "span-over-a-middle-plant",
    ],
)
def test_no_path_passes_a_nose_while_three_plants_reach_limits_in_turn(program, name):
    """Bus 2 reaches QMAX only after bus 11 has, and comes back after bus 3 has reached QMIN."""
    audit_study(program, NETWORKS / name, "--audit", "all")


def test_the_fast_path_passes_no_dip_that_takes_the_last_plant_to_its_limit(program):
    """It reaches QMAX at 0.370, just before a neighbour's plant leaves QMIN."""
    audit(program, 815655422, "--narrow-ranges", "--only", "branch-4")


def test_no_link_passes_a_shallow_dip_beside_a_weak_feeder(program):
    """Only the tangent shows the fall, and the curve turns in it at 0.407."""
    audit_study(program, NETWORKS / "link-over-a-shallow-dip", "--audit", "all")


def test_an_island_whose_only_unit_cannot_move_has_a_shortfall(program):
    """One bus is left, whose unit holds no voltage, so the curve turns before it shows any imbalance."""
    audit(program, 712004156, "--only", "busbar-82")


def test_no_link_passes_a_dip_that_neither_tangent_shows(program):
    """Three of the owner's plants switch, and a neighbour's is at QMAX only around the second corner."""
    audit_study(program, NETWORKS / "dip-among-four-plants", "--audit", "all")


def test_a_turn_does_not_count_if_a_limit_leads_the_curve_away_before_it(program):
    """A neighbour's plant reaches QMIN at 0.405, and the feeder recovers. Had it gone on, it would be back within its
    limits at a nose at 0.413."""
    audit_study(program, NETWORKS / "limit-just-before-a-nose", "--audit", "all")


def test_a_neighbours_bus_is_exact_just_above_its_nose(program):
    """It magnifies an error of the X-nodes or of its own balance about a hundred times."""
    audit_study(program, NETWORKS / "neighbour-ends-beside-its-nose", "--audit", "all")


def test_a_residual_feigns_no_turn_on_a_curve_that_is_all_but_vertical(program):
    """After 0.569 only a series capacitor makes more reactive power, and the voltages sink with no turn."""
    audit(program, 712016748, "--only", "branch-58")


def test_a_unit_that_starts_at_pmin_has_headroom(program):
    """Its island lacks only reactive power, so the curve turns before the slack has left the end of its range."""
    audit(program, 712010772, "--only", "generator-15")


def test_a_curve_is_followed_where_two_plants_reach_their_limits_together(program):
    """With one plant switched early, the curve seems to turn at 0.877. It has only a switch at 0.879."""
    audit(program, 831001611, "--narrow-ranges", "--only", "branch-7")


def test_a_curve_is_followed_where_the_corrector_stalls(program):
    """A plant beside a stiff tie is at the wrong limit in the state from which lockstep sets out."""
    audit(program, 710000953, "--only", "branch-44")


def test_an_area_that_resonates_by_itself_is_not_past_two_noses(program):
    audit(program, 713009205, "--only", "generator-1")


def test_a_base_case_is_solved_with_idle_buses_as_without(program):
    audit(program, 742001801, "--idle-buses", "8000", "--outages", "0")


def test_harmless_dips_make_no_outage_hard(program):
    """Without the guard against shallow dips, 8 of these outages take the general path."""
    options = ["--load-factor", "1.03", "--areas", "8", "--audit", "none", "--threads", "1", "--outages", "500"]
    command = [program.path.with_name("solve_study"), PUBLIC_CASES / "case2383wp.m", *options]
    hard = int(re.search(r"(\d+) alone, REASON_NONE", subprocess.check_output(command, text=True))[1])
    promised(hard <= 8, f"{hard} solvable outages took the general path")


def test_the_fast_path_passes_no_turn_among_narrow_ranges(program):
    """The curve turns at 0.876."""
    audit(program, 724001337, "--narrow-ranges", "--only", "branch-1")


def test_the_end_of_the_headroom_is_no_collapse(program):
    """The headroom ends at 0.324, and the oracle's curve turns only at 0.675."""
    audit(program, 713015038, "--only", "busbar-101")


@pytest.mark.parametrize("outage", ["branch-24", "branch-36"])
def test_the_branch_and_the_headroom_are_judged_as_by_the_oracle(program, outage):
    audit(program, 713017712, "--only", outage)


@pytest.mark.parametrize(
    ("seed", "outage"),
    [(2673, "generator-7"), (3851, "generator-10"), (32366, "branch-13"), (30706, "branch-15"), (110775, "tower-1")],
)
def test_a_resistive_feeder_is_exact_across_a_border(program, seed, outage):
    audit(program, seed, "--feeders", "--only", outage)


@pytest.mark.parametrize(("seed", "outage"), [(2677, "branch-3"), (4747, "branch-19")])
def test_a_resistive_feeders_curve_is_followed_to_its_end(program, seed, outage):
    audit(program, seed, "--feeders", "--only", outage)


@pytest.mark.parametrize(("seed", "outage"), [(20413, "branch-5"), (21653, "branch-7")])
def test_a_root_from_a_flat_start_is_upper_for_the_oracle_too(program, seed, outage):
    audit(program, seed, "--feeders", "--only", outage)


@pytest.mark.parametrize(("seed", "outage"), [(31562, "generator-3"), (111006, "generator-2"), (112911, "branch-3")])
def test_the_fast_path_is_not_trusted_where_plants_switch_on_a_resistive_feeder(program, seed, outage):
    audit(program, seed, "--feeders", "--only", outage)


@pytest.mark.parametrize("seed", [3091, 5524, 20701, 20774, 21549])
def test_a_feeder_that_loses_its_source_gets_the_right_reason_and_last_state(program, seed):
    audit(program, seed, "--feeders", "--only", "generator-1")


@pytest.mark.parametrize("seed", [712008397, 712023486, 713003396, 743000404])
def test_a_vertical_curve_is_judged_from_where_it_leads_onward(program, seed):
    audit(program, seed)


@pytest.mark.parametrize(
    ("seed", "options"),
    [(713014116, ["busbar-29"]), (900000287, ["generator-9"]), (32122, ["generator-3", "--feeders"])],
)
def test_a_root_is_linked_to_a_curve_that_lockstep_has_lost(program, seed, options):
    audit(program, seed, "--only", *options)


def test_the_fast_path_leaves_no_twins_on_the_lower_branch(program):
    audit(program, 131528, "--feeders", "--only", "tower-1")


def test_a_curve_that_passes_close_by_a_turn_is_followed_on(program):
    assert "collapses 1 " in audit(program, 131670, "--feeders", "--only", "generator-1")


def test_a_nose_far_from_the_last_state_gives_no_margin(program):
    """Another piece has one at 0.112. The curve from the base case turns at 0.233."""
    assert "collapses 1 " in audit(program, 932005011, "--narrow-ranges", "--only", "branch-5")


@pytest.mark.parametrize("seed", [200350, 200429])
def test_voltages_that_rise_without_bound_are_a_collapse(program, seed):
    assert "collapses 1 " in audit(program, seed, "--feeders", "--only", "generator-1")


def test_a_vertical_rise_is_no_collapse(program):
    audit(program, 915019251)


def test_the_fast_path_ends_with_the_plants_at_the_limits_of_the_curve(program):
    audit(program, 914002354, "--only", "branch-2")


def test_a_base_case_among_several_legal_states_is_one_of_them_though_not_the_highest(program):
    """The oracle compares it with other roots only once it has found it legal, upper and exact."""
    command = [program.path.with_name("solve_study"), "--random", "34030", "1", "--feeders", "--outages", "0"]
    [remark] = re.findall("FAULT .*", subprocess.run(command, capture_output=True, text=True, check=False).stdout)
    assert "it is between 0.946 and 1.046 pu, and below the oracle's state" in remark


def test_a_stage_settles_though_a_neighbours_scheme_cuts_a_dc_line(program):
    command = [program.path.with_name("solve_study"), "--random", "947000119", "1", "--named", "--only", "branch-4"]
    printed = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert "cases 2" in printed and "MISSED" not in printed, printed


def test_that_base_case_has_one_state_in_every_cut(program):
    audit(program, 34030, "--feeders", "--outages", "0", "--other-cuts", "4")


def test_a_base_case_is_solved_whose_signs_turn_twice_beside_a_resonance(program):
    audit_study(program, "--kept", NETWORKS / "root-beside-a-resonance.m", "--outages", "0")


@open_bug("unbroken-curve-is-not-connected")
def test_the_outages_of_that_base_case_are_solved(program):
    audit_study(program, "--kept", NETWORKS / "root-beside-a-resonance.m")


def test_a_curve_is_followed_where_two_plants_leave_their_setpoints_at_once(program):
    audit(program, 713012440, "--only", "branch-42")


@open_bug("unbroken-curve-is-not-connected")
def test_a_curve_counts_whose_ends_only_the_five_signs_take_for_lower(program):
    """The chain reaches the whole outage, and the oracle finds its end upper."""
    audit(program, 421132588, "--only", "branch-12")


def test_the_fast_path_connects_no_state_past_a_turn_just_wider_than_the_limit(program):
    """Beside a link of no impedance, rounding outweighs the plants' dQ/dV."""
    audit(program, 953021076, "--only", "branch-46")


def test_the_general_path_connects_no_state_past_a_turn_just_wider_than_the_limit(program):
    audit(program, 955000171, "--stiff-links", "--open-ties", "--only", "generator-3")


def test_no_link_passes_a_turn_that_only_the_angles_show(program):
    audit(program, 340248, "--feeders", "--stiff-links", "--only", "branch-10")


def test_a_base_case_balances_beside_ties_of_no_impedance(program):
    audit(program, 965005959, "--narrow-ranges", "--stiff-links", "--outages", "0")


def test_the_base_case_may_be_the_last_state_of_a_curve_that_begins_with_a_leap(program):
    audit(program, 1090020516, "--narrow-ranges", "--only", "branch-3")


def test_either_of_two_near_equal_parts_may_be_the_one_that_collapses(program):
    audit(program, 1005020599, "--narrow-ranges", "--only", "branch-6")


def test_the_fast_path_weighs_a_lost_unit_whose_power_the_ties_show_in_part(program):
    audit(program, 1005020776, "--narrow-ranges", "--only", "generator-2")


def test_a_base_case_is_solved_whose_only_solution_has_lines_past_a_right_angle(program):
    audit(program, 1005040099, "--feeders", "--outages", "0")


def test_a_lost_tie_hides_no_residual_of_a_feeder(program):
    audit(program, 341315, "--feeders", "--stiff-links")


def test_a_stiff_tie_hides_no_neighbours_plant_behind_a_capacitor(program):
    audit(program, 953200008, "--stiff-links", "--only", "generator-3,busbar-12")


def test_a_lost_load_can_take_a_neighbours_last_plant_to_a_limit_and_back(program):
    audit(program, 963202634, "--narrow-ranges", "--stiff-links", "--only", "branch-5")


def test_a_lost_tie_that_only_an_unsolved_island_charges_is_not_studied(program):
    audit(program, 953100012, "--open-ties", "--only", "branch-35,busbar-56")


@pytest.mark.parametrize("option", ["--open-ties", "--stiff-links"])
def test_the_audit_finds_no_fault_with(program, option):
    audit_study(program, "--random", "953100000", "40", option)


@pytest.mark.parametrize("seed", [915011250, 915021714, 915025184])
def test_the_state_at_the_end_of_an_unbroken_curve_is_connected(program, seed):
    audit(program, seed)


@pytest.mark.parametrize(("seed", "options"), [(916009216, []), (926002389, ["--narrow-ranges"])])
def test_two_plants_that_switch_within_the_band_of_the_limit_rules_feign_no_turn(program, seed, options):
    audit(program, seed, *options)


def test_two_plants_that_hand_over_before_the_headroom_ends_make_no_collapse(program):
    assert "generator-20, REASON_SHORTFALL" in audit(program, 953100372, "--only", "generator-20", "--each")


def test_rounding_on_a_steep_curve_that_no_plant_holds_is_no_collapse(program):
    """Two buses are left, with a tie of 0.001 pu between them and too little headroom."""
    assert "branch-72, REASON_SHORTFALL" in audit(program, 916004707, "--only", "branch-72", "--each")


def test_a_plant_that_reaches_its_limit_on_the_way_to_a_new_setpoint_hides_no_turn(program):
    """Until then it holds its neighbour at QMIN, so that no plant is left to hold a voltage."""
    audit(program, 916017120, "--only", "generator-16")


def test_a_plant_that_leaves_its_moving_setpoint_and_comes_back_hides_no_turn(program):
    audit(program, 918001456, "--only", "generator-9")


def test_a_turn_at_the_very_end_is_no_collapse_if_other_limit_states_solve_the_outage(program):
    audit(program, 928001785, "--narrow-ranges", "--only", "branch-1")


def test_either_reason_is_right_if_the_headroom_ends_beside_the_turn(program):
    """It would last for another 0.0002 of the outage."""
    audit(program, 917006112, "--only", "branch-19")


@pytest.mark.parametrize("padding", ["", "--padded"])
@pytest.mark.parametrize(
    "options",
    [
        pytest.param("917015891 --only busbar-19", id="a turn where the slack passes to other units"),
        pytest.param("171461 --feeders --only tower-1", id="feeders that the outage leaves weak"),
        pytest.param("924001496 --narrow-ranges --only generator-3", id="another curve close to the base case"),
    ],
)
def test_a_connected_state_lies_at_the_end_of_a_curve_with_no_turn(program, options, padding):
    audit(program, *options.split(), *padding.split())


def test_short_links_do_not_creep_past_a_turn(program):
    """A plant's voltage passes its setpoint, but stays within the band of the limit rules to the outage's end."""
    audit(program, 916025741, "--only", "branch-21")


def test_a_curve_is_linked_where_one_plant_hands_over_to_another(program):
    """Between the two no plant regulates, and the voltages fall by 0.01 pu in 0.0001 of the outage."""
    audit(program, 710000992, "--only", "generator-2")


@pytest.mark.parametrize(("seed", "unit"), [(712002732, 5), (712026551, 37), (712028058, 20)])
def test_a_curve_is_linked_where_two_setpoints_cross_beside_a_link_of_no_impedance(program, seed, unit):
    """The band of the limit rules lets the share fall a little as one plant takes over from the other."""
    audit(program, seed, "--only", f"generator-{unit}")


def test_a_base_case_with_an_ordinary_root_is_solved_beside_idle_buses(program):
    """Its root lies between 0.965 and 1.053 pu."""
    audit(program, 740000662, "--idle-buses", "8000")


@pytest.mark.parametrize("seed", [946000128, 946000170])
def test_a_lost_busbar_settles_in_the_state_that_its_moves_give(program, seed):
    audit(program, seed, "--named")


def test_a_load_that_the_outage_takes_is_not_moved_by_its_scheme(program):
    audit(program, 945000326, "--named", "--only", "load-row-38")


def test_a_part_stays_dark_though_the_survivor_sheds_load_in_a_later_round(program):
    audit(program, 945000826, "--named", "--only", "branch-16")


def test_schemes_fire_after_an_outage_that_skips_the_lanes(program):
    audit(program, 946000128, "--named", "--no-lanes")


def test_loads_of_both_signs_at_one_bus_both_weigh_for_the_main_part(program):
    audit(program, 946001349, "--named", "--only", "branch-2")


@pytest.mark.parametrize("seed", [947000042, 947000115, 947000248, 947000503, 947001739, 947002347, 947002384])
def test_a_named_model_has_the_states_and_reasons_of_a_central_solve(program, seed):
    audit(program, seed, "--named")
